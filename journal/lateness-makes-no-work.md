# A late window must not make more work

## The problem

On 2,000 boxes with the leader struck at the close, a new one was elected 7.0 s later. It at once pinned a provisional job, cancelled that at 8.4 s for the final one, and began to ask about
70,000 files, which is 6 s of its segment's air. Each of these answers to lateness made the window later.

Too few cores show the same on one machine. These are single runs of 0.7.0 with `bench --preset fleet --faults 0 --repeats 1`, under `taskset`, while other work ran on the machine.
A steady grid would have one term.

| Boxes | Cores | Rows | Seconds between files | Terms | Jobs | Close to result, s |
|---|---|---|---|---|---|---|
| 3 x 25 | 3 | 1e7 | 3, and 15 before the last | 6 | 2 | 11.7 |
| 3 x 25 | 3 | 1e7 | 3 | 12 | 2 | 63.4 |
| 2 x 25 | 2 | 6.7e6 | 3 | 5 | 2 | 14.1 |
| 1 x 25 | 1 | 3.3e6 | 3 | 5 | 1 | 4.3 |
| 3 x 8 | 1 | 3.3e6 | 3 | 11, and 5 in a second run | 2, 1 | 21.1, 16.1 |
| 3 x 5 | 1 | 3.3e6 | 2 | 4 | 1 | 4.2 |
| 1 x 8 | 1 | 3.3e6 | 3 | 1 | 1 | 0.8 |
| 1 x 5 | 1 | 3.3e6 | 2 | 1 | 1 | 0.8 |

We expected the rows for each core to decide it. They are the same in every line, so it is the boxes for each core, and the segments. 3 x 5 is the smallest that showed it.
`.ci/overload` takes 3 x 8, which is further from the edge.

With these changes and the first rules for moving the lead, eight runs of 3 x 8 had 1 to 4 terms and no cancelled job, on a machine whose load was over 100. The five whose causes were read
had no hand-over. Their elections followed silences of 0.4 to 0.6 s from a leader that was short of the core.

## The first job

| Option | |
|---|---|
| Cancel a provisional job when its window becomes final, if most of it lies ahead | 0.7.0. The later the grid, the more of a job seems to lie ahead, so it is cancelled just when that costs most |
| Never cancel for a better job | Not built. A revision can be cancelled only once for this, and its window has a result meanwhile |
| Cancel only revisions | Chosen |

It has a price. In one simulated window (`xorcast-sim main-job --segments 6 --files 8 --file-gap 4 --cores 0.08`), with this and the new rules for the lead, a first result came at 11.8 s.
But the final one came at 15.3 s in place of 13.6, and 94 MB were reduced again in place of 22.

A job that commits delays the final one by all its time, so it matters more not to pin it in vain. The grace was counted from the close, though no file can be listed while nobody leads.

| Option | |
|---|---|
| A new leader gives the grace anew, up to 30 s or half of the deadline | Chosen. It still ends as soon as the files are in, and is not spent on boxes that are down |
| The same without a limit | Not built. Leaders that change faster than the grace would never pin a job |
| Wait while any receipts are still arriving | Not built. Collectors whose timers are spread out look the same, and would hold up every window |

A first job is still cancelled for one that [leaves input out](deadlines.md).

## A final job behind a provisional one

On [2,000 real boxes](large-grid.md) a new leader pinned a job without two files, 1.5 s into its grace, and the final job waited 5.4 s behind it. Only two things end a grace early: the boxes are down, or they *straggle*.
A box that is short of processor time says so in its answer to a ping, and at a close the last ones to deliver all are. The wait for files that are being stored was asked only after the grace, so it never came into play.
That run's log does not say which of the two it was. The leader now logs why its wait ended, and which boxes were last.

`xorcast-sim main-job --files 4 --file-gap 8 --spools --faults 3% --strike-leader --cores 0.045 --laggards 2` shows the same, in each of seeds 0 to 4. Times are from the close, as median; worst.

| Option | Jobs | First result, s | Final result, s |
|---|---|---|---|
| Before | 2 | 5.3; 6.0 | 6.6; 7.4 |
| The final job goes beside the first, and no box is asked whether it is delivering | 2 | 5.4; 5.7 | 6.1; 6.3 |
| That, and a box is given up on only once it says that it is not delivering. Chosen | 1 | 6.2; 6.6 | 6.2; 6.6 |
| Cancel the first job, or suspend it | Not built. The first result would then hang on the very files that are late | | |

**Wrong guess: that a provisional job is all waste.** The cells work ahead only once every segment has its last layer, so here the provisional job does the exchange that the final one needs.
The wait stays all the same. On 2,000 boxes the last file is listed at about the end of the grace, so most windows would have two jobs a moment apart, and the window that had two took 18% more processor time.

A final job shares the grid with the first for 5 s at most. If it is the quicker, it has the log cancel the first before it commits, so that no older revision commits after a newer one.

Two causes were found for boxes that reach a new leader seconds late. Each has a test, and neither is known to be that run's.

| Cause | Before | After |
|---|---|---|
| A receipt waits at its gatherer for company, and looked at that box only after 1.1 s. At the next gatherer, or under the next leader, it waited for a file that had long gone ahead | 1.13 s after its file, on 80 segments | Under 0.3 s |
| A box that seemed down at the election was told of it only 10 s later. By itself it waits 0.7 s before it asks around, and 2.3 s on 2,000 boxes | 0.74 s after its return, on 40 boxes | Under 0.6 s |

## The survey

A survey that nobody asked for now waits for the jobs that its leader found, and for the first schedule's close. That is limited to 30 s for each survey, since a job that cannot end may be one whose input is being lost.

Its pages were spaced by their own time, and only while jobs ran. They are now spaced by their airtime. In the simulator, on 12 boxes at 2 Mbit/s with 20,000 objects, a new leader's survey took 9.7 s
of the first 20 before. The test now allows 4.

The price is that repair begins later, since it waits for the survey's end. On the large grid that is a minute, by calculation. So a survey that has found a repair to be due takes half of the air.

## A side that keeps the log

An independent tester (a model) cut a grid of 2 x 5 in two. After 20 s the leader made all five boxes in reach voters. Input is acknowledged only once a box that does not vote has witnessed it, so that side took no more.

| Option | |
|---|---|
| Go on without a witness when none is in reach | Not built. Voters that all went back to old disks would lose acknowledged files unnoticed |
| Split the boxes beyond a majority evenly between seats and witnesses | Not built. It would keep small grids from replacing voters after ordinary faults |
| One box in reach gets no seat, and a voter gives up its own if the last witness goes | Chosen. A majority still has s + 1 boxes. The loss of that witness stops input for 20 s |

## Tests

Each was seen to fail without its change, but for the one on how long a new leader waits: `crates/node/tests/node/new_leader.rs`, `upkeep/pacing.rs` beside it, and `crates/catalog/tests/cluster/split.rs`.
