# A result by the deadline

**Chosen:** the whole job goes first. When it is late or fails, the leader checks packs and times every route between segments. It then cancels the job for one
without what is in the way, and runs the whole one again behind that result.

## The problem

Release 0.5.0 left a segment out only while its boxes were down. An independent tester (a model) found that every lesser fault did more harm. A segment that was wiped,
an uplink that lost 80%, or one lost route left every feeder without a result. The stuck job also kept older windows from catching up.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Have the link call a lossy segment down | Misses thin and wiped ones, and would refuse input that could still come in time |
| Judge cells by their tasks' progress | Every cell pulls from the slow one, so all are late together |
| Run both jobs at once | They share the air, and a window's results would no longer commit in the order of their pins |
| Time a sample on every route, and ask keepers for their packs | One measure for lossy, thin and lost routes, and for the leader's own uplink. It needs nothing in the log |

A segment is never left out for being poor, but for having a file that cannot be read without poor segments. So a small segment whose shards lie elsewhere is still read.
A lost route is relayed by the leader's neighbours, with the code that rebuilds a dead cell's batches.

## What the storm simulation found

| After | Runs that failed, on new seeds |
|---|---|
| The first version, with a hand-over for a leader on a poor segment | 16 of 130 |
| A limit on a new leader's wait for checkpoints, and pings that find a bad uplink before the close | 7 of 200 |
| A leader that falls silent, blame by good routes, and packs checked without poor segments | 1 of 200 |
| Workers that know of poor segments, and a whole segment that stays out of the election | 0 of 200 |

- **Most failures had the leader on the struck segment.** At first it found all others poor. Then its hand-over got lost, its few heartbeats taught the voters patience,
  and with the longest log it or a neighbour won the election again. Its successor waited without end for checkpoints on the bad segment.
- **Counting bad routes blamed sound segments.** Two poor segments send no report, so the route between them is unknown, and each seems no worse than a sound one.
  The segment with the fewest good routes is now blamed first.
- **A wrong guess:** that a rebuild was slow because it asked holders on the thin segment first. Taking those out of the placement changed nothing.
  The run passed once workers knew of all poor segments, those without input in the job too.

## Limits

- Where all routes are bad alike, nothing is left out. A leader gives up the lead only if the trouble began in its term, or two other segments are known to reach each other.
- A revision may not leave out more than the window's result did. If a poor segment's first file comes after that result, later rows of sound segments wait for the whole job.
- A segment that is always far thinner than the rest counts as poor whenever a job is late for any cause.

## Busy segments that look poor

After a storm, a sounding can take a segment whose air is full for a poor one, and the window's job is then cancelled again and again. We tried raising every limit by eight times
the samples' own airtime beyond 30 ms. In storm seed 11 that moved the limit from 250 to 586 ms, and an uplink that loses half its packets, whose slowest routes took 220 to 560 ms, was never blamed.
The window missed its deadline, so the allowance (6a2d174f) was taken back. Time alone does not tell a queue from loss. Counting lost frames might, and was not built.
