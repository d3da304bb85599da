# Gathering by segment

## The problem

At a window's close 2,000 boxes each list a file and a receipt. Each was a call to the leader, and an entry that it sent to 24 voters. The leader's segment carries 2.5 MB/s.

All figures are bytes on that segment, in simulated time, from `cargo run --release -p xorcast-catalog --example log_traffic SEGMENTS`. Segments have 25 boxes and 20 Mbit/s, and
the last files come evenly over 1 s. Each is one run, and includes the idle traffic: 0.1 MB/s with 16 segments, and 0.19 with 80.

## The floor

A listing has 56 random bytes, in three digests and an ID, and about 100 in all. A receipt has 240. So one crossing of everything is 0.7 MB, or 0.27 s, and 24 are out of the question.
Without the receipts' digests it is 0.25 MB. Only a leader that sees no file could do better. [Manifests](manifests.md) says why that was not built.

## What each change gained

| The close | 400 boxes | 2,000 boxes |
|---|---|---|
| Before | 10.0 MB, done after 4.0 s | 66 MB, 36.5 s |
| Gatherers, batches sent ahead to the voters, and short receipts. A batch takes a sixth of the air at most | 1.33 MB, 1.06 s | not run |
| Intervals by the square-root rule below | 1.17 MB, 1.11 s | 1.99 MB, 1.16 s |
| One write of the leader for each round | 1.15 MB, 1.10 s | not run |
| Batches wait while last files are to come, and a far voter sends on those of the leader's segment | 0.58 MB, 1.11 s | 1.14 MB, 1.16 s, with two files a box in the window and the link's cheaper health |

The first three changes were not measured apart. By calculation, gathering alone would leave 17 MB at 2,000 boxes, sending ahead takes that to 0.7 MB and the calls, and short receipts take off 0.45.

| Other traffic, at 2,000 boxes | Before | After |
|---|---|---|
| An ordinary minute's files | over 8 MB, 9.3 s, and the leader changed | 1.10 MB, 1.5 s |
| A job is witnessed | 975 kB, 174 ms | 150 kB, 23 ms |
| Each box polls once in 10 s | 7.6 MB in 10 s | 3.7 MB in 13 s |
| Idle, for 10 s | 2.5 MB | 1.85 MB, of which 0.86 is the link's own and 0.5 heartbeats |

With 400 boxes, a close in which the leader and 3% of the boxes die took 4.4 s, and now takes 1.1.

## Choices

| Question | Option | Outcome |
|---|---|---|
| How a batch reaches the voters | From the leader | 24 crossings of its segment |
| | Down a tree of voters | Each inner voter's segment carries it five times, and a dead one stalls its subtree |
| | From the gatherer, while the leader only names it | Taken. Each voter's segment carries it once. It is transport alone: a voter that lacks a batch after 0.1 s is sent it whole |
| Who gathers | An elected box | More to recover |
| | Any box, with no state | Taken. The member names the leader, and does all retrying |
| A slow gatherer's old copy | Rely on commands being idempotent | Wrong: a receipt that comes after `stop-feeding` starts its source again |
| | Remember every command | 4,000 memos a close |
| | Only a repeat leaves a memo, and a box accepts only its last attempt's answer | Taken |
| When to turn to another | After a timeout | A slow leader would make every box send twice |
| | When the gatherer misses pings that its neighbours answer | Taken, with a timeout of 1.5 s that doubles |
| Who witnesses | The gatherer, for all | Saves a sync on each box, but one disk would stand for 25 files |
| | Each box, as before | Taken. It is after the commit, so no job waits for it |

A batch costs some air `c` besides its content, and waits half an interval `T`. Over a rush of length `D` that is `D c / T + T / 2`, which is least at `T = sqrt(2 D c)`.
But a job waits only for a segment's *last* file. A receipt that names one file more than its box has sent says that this is coming, so the batch can wait for it, and then go at once.

## Wrong guesses, and what is left

- That content would be most of the traffic. With a batch every 23 ms the calls cost four times as much, and other segments carried more than before.
- Openraft sends each commit in a message of its own, which is half of the leader's rounds. Answering that locally would pass for a heartbeat, and so confirm a read. It stays.
- The leader's bytes still grow with boxes, by about 140 for each file. Its calls and entries grow with segments.
- At 2,000 boxes a close cost the leader's segment 66 MB and took 36.5 s. With two files a box it now takes 1.14 MB and 1.16 s, idle traffic included. That is 0.46 s of air, where the aim was 0.3.
- With two files a box, a close takes 435 kB in 2,834 frames of the leader's segment at 400 boxes, and 1,145 kB in 7,072 at 2,000. As the leader and 3% of the boxes die, it takes 612 and 1,959 kB.
  **10,000 boxes are not measured:** after 12 minutes of CPU the run had not finished its first step. Early on, over half of its time went to `Grid::segment_of`. A straight line gives 4.7 MB, or 1.9 s of air.
- A voter's segment pays for every listing once: 0.2 to 0.3 s at 2,000 boxes.
- The leader applies 4,000 commands at the close on one thread. That was not timed on an idle machine.

## Boxes that are all busy

`xorcast-sim main-job --files 4 --file-gap 8 --spools --faults 3% --cores 0.035` had its files stored 2.7 s after the close, and listed only after 8 to 10. A box that is short of processor time says so when it is pinged, and then straggles at once.
So each box tried four gatherers and then itself, and each of the many small batches went to 24 voters. Likewise each put gave up on a dozen members, and on those that it asked in their place.

| One seed | Batches | Pings | Pin, s | Result, s | Control on the busiest segment, s | CPU-seconds |
|---|---|---|---|---|---|---|
| Before | 266 | 28,020 | 10.1 | 12.2 | 3.9 | 29.3 |
| A put pings only its last few keepers | 142 | 11,454 | 5.0 | 8.2 | 1.4 | 17.8 |
| Or else: each further gatherer has four times as long, a busy segment keeps to one, and unanswered batches slow the next. These were not timed apart | 78 | 12,180 | 6.3 | 8.1 | 1.1 | 15.8 |
| Both | 60 | 7,476 | 5.0 | 7.0 | 0.8 | 14.7 |

On 12 segments at 0.05 of a core, which had no such collapse, the result went from 5.97 to 5.72 s.

The cause is in the pings, but to ignore a stall there was not built: it is the only sign of a box that runs in short slices on a full segment, and jobs need that.
The price is that a put with over four dead members, which nobody has missed yet, waits 300 ms before it asks others.

## Where 2,000 real boxes wait

With these changes the pin came 2.7 s after the close. Boxes log each command that takes over 1.5 s, and most of those in a sample had tried one gatherer only. Receipts that were sent at the close were answered in one burst at 1.8 s, and files that were sent at 0.25 s at 2.05.
A receipt waits 0.8 s for company. So **about a second passes between a gatherer's batch and the leader's answer,** while 80 batches come at one moment. The simulator shows no such wait. It charges nothing for applying commands, or for the scheduler's two walks over 2,000 sources every 25 ms.
Those, and the burst of copies that each voter's segment gets, are the suspects. None was measured. The next step is a profile of a real leader.

The leader's line counts 1,000 boxes at most, as a job's gaps do. At 2.2 s, 318 and 452 of the 2,000 still owed.

## Long answers

After the next run's result, the leader's segment was full of control for 40 s, and a request for the job's input failed. That answer lists 30,000 files, and a client asks a further box every 200 ms, up to 16. This cause was found by reading, and not in that run's traffic.
The leader now gives such answers one at a time, as bulk. With 2,880 files at 2 Mbit/s, the first asker has its answer after 0.9 s where it took 6.9, and the leader's segment carries 0.23 MB in place of 1.7.

The first test passed without the change, as its first askers were on the leader's own segment. Pages were not built, so an answer that is cut short still begins again.
In that run the leader's segment also carried 300 kB/s of control while nothing closed, in frames of about 100 bytes. Heartbeats explain a fifth. The rest was not traced.
