# Segments without multicast

**Chosen:** each keeper is sent only its own pack, the cell keeps one whole copy, and the calendar's times grow with what a claim costs.

## The problem

On LTE nothing is multicast, so the link sent each of 24 boxes a copy of every file. One minute's files took 31 s of a share of 20 Mbit/s.

## What was changed

The vault already sent packs where they added up to less than the object. It now counts the object once more for each box that multicast misses.
Packs take r times the object and about 2.3 more for the shards, while XOR saves nothing. So r is 1 where most of a cell is missed, unless the operator has fixed it.
Each box decides that for each object, from what its link sees. Boxes that disagree only make a second cell in that window. No message is new, so older boxes keep and send as before.

These are simulated: 25 boxes each store an urgent file at once, 1.1 MB in all, at 20 Mbit/s.

| Each with those above it | Files, MB | Claims, MB | Other calls for control, MB | Keepers, of 625 | Seconds |
|---|---|---|---|---|---|
| Packs, and r=1 | 4.13 | 1.21 | 0.37 | 612 | 2.50 |
| The calendar's pace follows the cost of a claim | 4.15 | 0.69 | 0.36 | 603 | 2.53 |
| A put expects its packs to go one by one, and pings nobody | 4.19 | 0.68 | 0.06 | 625 | 2.43 |

A claim costs 24 frames there, so slots were already nine times as long. But boxes still expected a round of 40 ms, took each other for idle, and asked 16 boxes for news.
Mending that saves air and, in so short a burst, no time.

An urgent put leaves out members that are 30 ms behind the rest. That is right only if all hear it at once. With one whole copy, each member that is left out means a rebuild.

## With real processes

One segment of 25 boxes at 20 Mbit/s, with 430,000 meters, at the true pace. Each row is one window of 3 minutes without faults, on a busy machine, and its answer was right.

| | To the result, s | Air after the close: files; control, s | Air in the window, s | CPU, s |
|---|---|---|---|---|
| Before | 48.6 | 31.5; 14.5 | 153.8 (85%) | 164 |
| After | 10.5 | 4.7; 2.7 | 35.0 (19%) | 75 |

With 6 faults, and 20 ms across the segment, two windows of 2 minutes took 13.8 and 20.7 s. The machine's load was over 100 then.

## What is left

Nobody overhears the last files, so the job needs a wave, which took 2.7 s. Control is still nearly half of the air. At 5 Mbit/s claims take half as much as the files.
r=2 was not run: it would add about 1.2 s of air after the close (calculated), and spare most rebuilds. `explain` still names the design that multicast would have.
