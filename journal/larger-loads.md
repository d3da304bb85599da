# Ten times the rows, five times the boxes, and a query that combines

## Ten times the rows on a segment

25 boxes on 8 cores, 1.29e9 rows, as a schedule. r is 3, because the machine's disk did not hold five copies. The last files are 220 MB when coded, which is 9.0 s of airtime, and their coded
shuffle takes 2.9 s more. The work from the close is at least 132 CPU-seconds, or 16.5 s on these cores. 0.3.0 took 54 s on the warm clock.

Each limit below had been chosen for a tenth of this load.

| Change | Files | From the close | What went wrong next |
|---|---|---|---|
| None, files 16 s apart | 15 | No result. Rounds grew to 53 s | The four touched minutes of a share take 32 MB and more, and did not fit. Every box also mapped all that it overheard, and could keep only half |
| Room for the touched minutes; no overhearing where a delivery cannot fit; a job may add more than one wave | 6 | 25.3 s | Busy owners answered pings late. Their 31 stand-ins took 9.5 s of air |
| The same | 15 | 67.8 s | The last round was skipped as well, so the job had two minutes of input and no XOR |
| No stand-ins for slow pings alone, where they would cost so much | 15 | 32.7 s | The last round was skipped again |
| **A round's time is also judged by the largest round so far; busy owners stay in the wave** | 15 | **21.2, 23.9, 27.0 s** | |

The last round was skipped because a round over a few files had taken 11.6 s. Nearly all of that is the fixed cost of reducing four minutes, but it was scaled up by bytes to 46 s.

The three last runs sent the same bytes, and used 132, 148 and 170 CPU-seconds, so the machine's speed varied. The pin takes 12 to 16 s, and the wave and the reduce 8 to 10 s. Nothing of the
shuffle overlaps the ingest yet, and that is the largest gap. The price of the fourth row is that a slow owner of so large a share is found only by its lateness.

## 2,000 boxes

We tried a quarter first: 20 x 25 boxes on four machines, which is the full load of 125 boxes for each. With 12 faults a window took **79 s** with files 3 s apart, and 150 s with 9 s. Both answers were right.

Keys kept their locality: of 3,000 feeders' bytes, 11% crossed segments. What grows faster than the work is the pulls. Each task asks five boxes of every other cell, and the link's and the emulators' threads
took over half of the CPU time that was used. Whole machines stalled, so one leader after another handed over, and no round ever ended. [Standing jobs](standing-jobs.md) has the change that followed.

## A query that combines

Totals by feeder and minute took 6.5 s on the full grid with 0.3.0: 2.8 s in the map, and 2.4 s to reduce a few megabytes. On four machines with 6.1e8 rows, six runs each:

| Change | Median | Map | CPU s |
|---|---|---|---|
| None | 3.1 s | 2.2 s | 79 |
| [No members are left out](left-out-members.md), vector decoding, and fewer tasks | 2.5 s | 1.8 s | 57 |

These were not timed apart. A map of this query takes 45 ns a row by itself, which is 0.9 s for a segment's 8 cores, and its states need 0.4 s of air. In the cluster it takes twice that, because each
of a cell's 625 batches encodes its own states.

Where no batch is mapped twice, every task asks every box. On 400 boxes that is 160,000 pulls of a few hundred bytes. A task now gets 12 kB for each box that it must ask, which is calculated to cut
them to a fifth. That changes little on 100 boxes, and **was not timed on 400**.
