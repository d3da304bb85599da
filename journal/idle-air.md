# Keeping the air busy, and the tail short

## The problem

On the full grid the main job took 13.7 s, and 15.4 s at worst, where the busiest segment's airtime was 8.4 s. The air
idled for 2.2 s while the boxes mapped, and for 0.9 s during the last reduce. Faults added up to 2.4 s more. Without
locality it carried 31 s of bytes where 26 s were due, and took 39 s.

## The start and the end

Only cross-segment rows can travel before the map is done, because an XOR needs every holder's streams. Each box
already counted a fifth of what it holds, for the plan. So it now maps that fifth first and answers, and the first
wave's tasks pull from those 25 counters while the rest is mapped. Later waves pull from 5 holders a cell, as before.

Pulling all waves' rows that way at once was dropped on paper. It would need no more calls, but the first reduce would
start 3 s later, and the busiest segment's processors were already three quarters full.

To shorten the last reduce, the last waves were made to shrink, each to 45% of what was left.

A profile showed 8% of all CPU in cutting streams, half of it cache misses in the index: every range of every task is
looked up in every batch of every cell, and each (feeder, minute) was a range. The minutes of a half hour now get
neighbouring tokens, and small buckets are dealt in token order, so a feeder is one range. The rule goes by the key's
values. Going by its expression would have sent the two sides of a join to different boxes. Giving the time more bits
of the token was rejected: keys too light to be counted are assumed to be spread evenly, and would then lie in clumps.

Commit 309ea09 can turn each part off. This is the quarter grid without faults, three runs each, on 32 shared cores.

| | Median, s | Worst, s | Airtime after submission, s | Last reduce, s | CPU, µs a row |
|---|---|---|---|---|---|
| All three | 7.80 | 7.95 | 5.27 | 0.13 | 0.23 |
| Without early pulls | 7.97 | 8.58 | 5.18 | 0.10 | 0.21 |
| Without neighbouring tokens | 7.83 | 8.03 | 5.32 | 0.13 | 0.25 |
| **Without shrinking waves** | **7.65** | 7.68 | 5.16 | 0.19 | 0.25 |

**Shrinking waves lost, and were removed.** They were expected to gain 0.4 s. But the reduce had meanwhile become twice as
fast, so they hid 0.06 s and cost 0.11 s in shorter streams and another round of pulls. The other two gained less than
expected too, for a like reason: the map had become 1.7 times as fast. Early pulls gain what the map takes, so they matter
more on slower boxes. Neighbouring tokens save index lookups, of which the full grid has 2.5 times as many for each box.

### Again, on 16 machines

The quarter grid hides the last reduce, as its segments end at different times and share all 32 cores. And it has 3 other cells to
pull from, not 15. So both were tried again on the full grid, in turn on one cluster (commit 0f07308, seed 7, no faults, three runs
each). By then waves began while the map was still going, and the first packet left 0.9 s after the submission, not 1.6.

| First wave pulls from | Last wave | Submission to commit, s | Pulls, all segments, MB | CPU, s |
|---|---|---|---|---|
| The 25 counters | Whole | 7.97, 8.10, 8.48 | 1,281 | 648 |
| The counters until the box has mapped, then 5 holders | Whole | 7.74, 8.01, 8.11 | 1,233 | 624 |
| **5 holders** | **Whole** | 7.82, 7.98, 8.05 | 1,229 | 621 |
| The 25 counters | Split 65 to 35 | 8.08, 8.09, 8.16 | 1,288 | 671 |
| The counters, then 5 holders | Split | 7.95, 8.01, 8.10 | 1,243 | 639 |

The times barely differ, but the bytes and the CPU do. Pulling from the counters was removed, since the simplest way is as good as
the one that adapts. The first wave still pulls at once. Splitting the last wave lost again: it was expected to gain 0.3 s, and the last
reduce stayed at 0.4 s.

## False stragglers

With 12 faults on the quarter grid, up to 108 tasks were moved where about 30 were lost, and the worst of eight runs
took 15.6 s. A verdict on a healthy box had three costs. Its buckets were mixed with others, so its own result was thrown
away when it came a moment later. It was benched, which cut the next wave's gain from 3.9 to 2.2. And that wave's tasks
were judged in turn.

The first plan was to ask a late box whether it was slow or only waiting. It cannot tell: a slow box also loses packets,
and waits for repairs. So a verdict was made cheap instead. Copies are dealt last, and never mix two tasks' buckets, so
the original can win until a copy does.

The guess was that late tasks waited for pulls from slow boxes. A trace of 2,695 tasks showed that most waited for
repairs. When a sender dies, all 24 receivers ask for its share at once, beside the next wave, and a fixed 0.4 s ran out on
replies that were on their way. The clock now restarts with each reply.

With verdicts cheap, they could come sooner. In a cell with nothing else to do, a task is copied at 1.25 times its peers'
time and 0.25 s, and the copy takes about 0.1 s. One or two boxes that a wave goes on without are benched for 6 s. More
at once suggest a common cause, and get 1.5 s.

| 2 x 25 boxes on 16 cores, 6 faults, the same 8 draws | Median | Worst |
|---|---|---|
| No faults | 6.8 s | |
| Copies dealt last and apart (ebecc76) | 8.0 s | 8.9 s |
| Patient repairs and sooner verdicts (2c847ee) | 7.7 s | 8.5 s |

The worst draw cuts off the coordinator. Its successor adopts 200 tasks.

## Pulls without locality

This was studied on 16 x 5 boxes at 40 Mbit/s with 4e8 rows, where a box has the full grid's load and as many other cells.
Payload alone needs 22.9 s.

| Version | No faults, s | 2 faults, s | MB of pulls on a segment |
|---|---|---|---|
| 48 pulls at once for each task (2c847ee) | 33.1 | 35.1, 35.5 | 135 |
| One window for the box, oldest task first (feaf800) | 27.8 | 34.2 | 123 |
| Copies sooner in an idle cell (9a6eec9) | 28.1 | 28.4, 29.0 | 124 |

In-cell packets are few here, so waves closed at once and each box had four tasks pulling. They ended together, the air
idled, and pulls that were only queueing were asked for twice. All boxes also began with cell 0. The window holds 48
small pulls or 6 large ones, and patience follows what recent pulls took.

## Flash that was written for nothing

Runs with faults wrote 20 to 45 MB more on the busiest box, which looked like the price of rebuilding. But the first such
run never did, and only three boxes did: those that had been paused or cut off in the run before. They had missed the
end of that job, kept its map output for the 20 s of a lease, and spilled the next. A new stage now evicts those that
its coordinator no longer runs.

## A leader at rest

Commit 12b06c78 slows the heartbeats while no work is due. On two simulated segments they took 4.0 s of a window's air, for 16.7. It is not in the product, because a test of reruns failed with it, and why was not settled.
