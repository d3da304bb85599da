# One rule for moving the lead

## The problem

Eight places ended a living leader's term: its disk, its port twice, its stalls, a sounding, a quieter segment, an upgrade, and silent voters. Load gives most of those signs too.
Each change began the round again, which was more load, so the state outlasted its trigger. 2,000 boxes had 19 terms and no result. 3 x 25 on three cores had [6 and 12](lateness-makes-no-work.md).

The one sign that was real was badly used. A leader behind a lossy uplink resigned, and in storm seeds 4100038, 4100230 and 4100284 nobody led for up to 20 s.

## Options

| Option | Outcome |
|---|---|
| Keep the detectors, and let one place ration their hand-overs | Not built. It would move the lead less often, for the same wrong reasons |
| Longer timeouts | Not built. Every real strike would pay |
| The whole of Raft on a thread of high priority | Not built. Applying a long entry would block it |
| Voters judge the leader, and depose it | Not built. Each would have to time all others, and none knows of the leader's disk |
| **The link's thread gives the evidence, and a successor must pass the same trial** | Chosen. [The rule](../docs/internals/load.md#when-the-lead-moves) |

The move to a quieter segment is deleted. [Its own measurement](standing-jobs.md) never showed a gain, and it was not measured again.

## What each change gains

In simulated time, by the `elections` example, at 20 Mbit/s. Times are the median and the worst.

**A flood.** Each box keeps two calls of 6 kB going to the leader, and two from it. Three or four seeds each.

| | 3 x 25 | 80 x 2 |
|---|---|---|
| 0.7.0 | The lead is always lost | The lead is always lost |
| Queues and a tenth of the air for consensus, with pulses | The slowest commit takes 0.21 s | The lead is always lost |
| Repairs of control messages wait for their turn, and consensus may poll oftener | 0.15 s | 0.07 s |

Priority at the sender is not enough, as the segment's one queue drops anyone's frames. Every poll had brought four frames again, unasked, which kept that queue full.
Allowing fewer unasked frames was not needed, and would cost a round trip for each short message.

**A strike,** with 25 voters, over 30 to 100 seeds. None took a second election.

| | No delay, after five busy spells | Field links | The same after busy spells | Field links, 12 voters struck |
|---|---|---|---|---|
| 0.7.0 | 0.99, 1.04 s | 0.94, 1.06 s | 1.56, 1.76 s | 1.12, 1.42 s |
| Pulses, and a canvass that overlaps the silence | 0.47, 0.54 s | 0.90, 1.02 s | 1.02, 1.40 s | 1.05, 1.16 s |
| A voter whose log matches the leader's does not ask it about its commits | 0.48, 0.53 s | 0.87, 1.08 s | 1.01, 1.50 s | 1.06, 1.26 s |
| Floor | 0.32 s | 0.71 s | 0.71 s | 0.79 s |

The floor is 0.30 s of silence after the strike, four round trips, and three syncs of 55 ms, or of up to 96 when every voter counts. The round trips are half for the last heartbeat, half for the canvass, the vote, its confirmation and the first entry.
So the tail on field links still misses a second. What lies above the floor was not traced. Three seeds of 80 x 25 took at most 0.34 s, and 0.89 s on field links, where 0.7.0 took 0.57 and 1.11.

Voters had learned patience from a busy leader, and kept it for half an hour. That is probably most of the 2.2 s that noticing took on the real large grid, which has not been run again.

**A failing uplink,** on 4 x 4 with no delay and no schedule, so 0.7.0 has no soundings here. 20 seeds of it, and 40 of this.

| The uplink | 0.7.0: until a sound box leads | Longest with no leader | Now | Longest with no leader |
|---|---|---|---|---|
| Loses 50% | Not in a minute | | 4.7, 23 s | 0.7 s |
| Loses 65% | Not in a minute | | 2.1, 3.5 s | 0.03 s |
| Loses 80% | 7.9, over 60 s | 30 s | 2.1, 5.2 s | 1.1 s |
| Carries 256 kbit/s | Not in a minute | 2.6 s | 2.7, 5.8 s | 0 |
| Carries 64 kbit/s | 0.7, 6.1 s | 2.7 s | 0.7, 4.4 s | 1.4 s |

On field links the worst were 7.4 s, and 3.1 s with no leader. Of storm seeds 4100000 to 4100299, three failed before and none with the first version of the rule.

## Wrong guesses

- **That a successor needs only the offer.** The boxes behind the bad uplink have the longest logs, and won: the worst gap was 12 s. They now abstain, a successor with a short log passes the offer on,
  and the pulse lasts through the hand-over. With a cap of 1 s on learned patience, that gave 1.3 s.
- **That a successor's own good time is proof.** On three cores, and with no leave to lower the link's niceness, all were slow for a moment, and then one was quick. The successor now times the leader too, for 0.2 to 0.6 s more.
- **That the link's thread is never silent for 350 ms.** With 24 boxes on one core it is. Twelve runs of `.ci/overload` had 1 to 3 terms. I blamed `parking_lot`, which hands a lock to a starved thread, but nine of those runs had the standard lock, and were no better.
  Voters that added five times their own longest stall to their patience elected after 0.8 s in place of 0.4 to 0.6, but ten runs still had 2 or 3 terms, on a machine whose load was 130 to 500.
  It also failed a seed of `heavy_loss` with short terms and no loss, which was not traced. It was taken out.
  **So this is not solved.** The next guess is a starved thread that loses its core while it holds the link's lock. Giving the link its inputs through a queue would test that.

3 x 25 on three cores had one term in one run, where 0.7.0 had 6. In the simulator, `main-job --segments 6 --files 8 --file-gap 4 --cores 0.08` had four needless changes, and none in a run that had that extra patience.

A box that is stopped nine tenths of the time still hands over. That is not load, since its link's thread is stopped too, and [such a leader](ordinary-day.md) makes a window take three times as long.

## A quorum of witnesses

An independent tester (a model) cut 25 boxes off from two segments of 4. Those had the log, but no job committed, as a quarter of all boxes must note each.

| Option | Outcome |
|---|---|
| Most boxes in reach suffice | Unsafe. A start hears three quarters of all boxes, and could miss every witness |
| Count the voters' segments | Not built. Old disks have other voters |
| **Most boxes of most segments suffice, if they are more than s. A start waits unless the silent boxes are no quorum** | Chosen. It changes nothing on an even grid, where a quarter is still needed |

The price is on uneven grids: after a power cut, the log may wait for boxes of small segments.

## The tail behind a failing uplink (open)

`a_leader_behind_a_failing_uplink_...` demands one term, a successor within 6 s and under 2 s without a leader, in 18 cases. It failed once in the full checks, and then in 9 of 96 runs
of the same program, since its seeds did not fix the runtime's own random choices. So about one case in 200 misses those limits, and the worst times above are too good.

| Uplink | Misses | Longest until a successor | Longest without a leader |
|---|---|---|---|
| Loses 65% | 1 | 4.2 s | 2.1 s |
| Loses 80% | 7 | 15.4 s, in two terms | 8.9 s |
| Carries 256 kbit/s | 1 | 6.4 s | none |

The test now seeds the runtime, with its limits, workload and seeds as they were. That makes a run replay, and mends nothing: it samples the same 18 cases each time. A second reader (a model) found that less strict,
so a `known_issue_` test replays the 4 of 900 seeded cases that miss the same limits. The test of strikes is seeded too. The cause was not traced.
