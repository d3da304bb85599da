# Overload that ends

**Problem.** In `xorcast-sim --overload`, 15 boxes each run half of the time for 90 s, under 200 panels. With stalls of up to 2.5 s, two runs had 11 and 14 elections. With 1.2 s, four windows took 27 jobs.
The queries read no input in the runs of the first table, so they show the log's share alone.

| Change | Gain by itself |
|---|---|
| Voters alone learn a habit of long silences | 13 elections to 10. A wrong guess: most were the leader stepping down after 2 s, and electing itself again |
| The leader learns it too | 25 elections in two runs to 4. Then the leader stayed long enough to cancel jobs for boxes that flapped: 25 jobs to 40 |
| While most boxes and most neighbours keep coming back, down means 8 s, and no segment is poor | Seed 3: 23 jobs to 8, and no election |
| Four attached queries in the log, newest first after 5 s | 200 in the log to under 16. Answered with no stalls: 85 to 154 |

A queue on the leader would grow with the queries, so each box asks for one at a time. Oldest first starts each query just before its client gives up.
**The first two changes are taken out again.** For a minute after two long silences, they made replacing a dead leader take up to 10 s. Heavy loss brings such silences too, and with them in, jobs took 16 and 20 s
in two of four seeds of `heavy_loss`, whose limit is 15. The habit needs evidence that boxes stall, and not only that frames are late.

**So each box watches its own timers** (`net/src/own_stalls.rs`), which loss cannot delay. A voter that has woken 150 ms late twice in 20 s excuses a silence of three times its longest stall, and
there is no election while most voters do. `heavy_loss` passes. These are seeds 0 to 3, one run each, in which nine panels in ten read 210 files:

| Longest stall | Elections | Jobs for four windows | Of three results, by the deadline | Large queries answered |
|---|---|---|---|---|
| None | 0 | 4 | 3 | 137 |
| 0.5 s | 1 | 8 | 2 | 12 |
| 1.2 s | 1 | 7 | 1 | 2 |
| 2.5 s | 0 | 8 | 1 | 4 |

Every window was final within a minute of the load's end. The price is that a leader which dies in such an overload may be replaced only after 10 s.

## The deadlines are still missed

With stalls of up to 1.2 s there is no election and no job is cancelled. A window's first job is submitted up to 4 s after the close, and the next about 13 s later, against a deadline of 15 s. With 2.5 s, tasks also fail, as half of an object's keepers
seem down at any moment. The elections come in the first quarter of a minute, before the voters have stalled twice, and one was a hand-over for a segment that seemed poor.

Tried: letting one stall of a second excuse silence. Seven seeds with 2.5 s had 11 elections with it and 11 without, and no more deadlines were kept. It was taken out. Seed 11 has four elections either way, where two are allowed.

## Boxes say that they stall

Eight of seeds 0 to 11 failed. With stalls of up to 0.5 s no box ever seems down, so the leader could not tell that all were slow. Trials then proved one sound segment after another poor, and at the cut-off that ended a job.
Each box now says with its overdue messages whether it has lost a fifth of the last 20 s to stalls. If most have, no segment is poor. Two stalls alone would not do as the sign, since a sound grid with hiccups has those.

| Longest stall | Of nine results, by the deadline: before | After |
|---|---|---|
| 0.5 s | 7 | 9 |
| 1.2 s | 5 | 9 |
| 2.5 s | 0 | 0 |

The second run also has [the wait for stalled segments](stalled-segments.md). The three seeds with 2.5 s still fail. Each step of a job waits for the longest stall among its boxes, and some dozen steps do not fit in 15 s.
One has three elections too, in the first 6 s, before its voters have stalled twice.

Those seeds flattered it. Of the new seeds 100 to 115, seven fail: with 0.5 s all 12 results are on time, with 1.2 s seven, and with 2.5 s one. A call fails after a second of silence, so a stall of a delegate or an owner
throws its work away, and the stand-in stalls too. The orders then take 6 to 12 s.

Tried: a box that keeps stalling runs all of its link's timeouts two or three times slower. With 1.2 s, 9 and 11 of those 12 results were on time, and with 2.5 s none.
That is too few runs to change how soon a dead box is found, so it was taken out.

Tried: a box that loses a fifth of its time to stalls gives others its own usual stall more, before it finds them or their segment down, or takes over as monitor. These are seeds 100 to 115:

| Stalls added | On time of 12, with stalls of 0.5, 1.2 and 2.5 s | Scheduled jobs |
|---|---|---|
| None | 12, 3, 0 | 19, 23, 28 |
| One | 12, 2, 0 | 16, 20, 27 |
| Two | 12, 3, 0 | 16, 21, 26 |

So false verdicts are not what costs the deadlines, and it was not kept. In seed 102 the last files took 4 to 7 s, and each job 9 to 12 s more, half of that in the shuffle. Only fewer steps that wait for every box would help.
