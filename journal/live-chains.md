# A chain's live result is made on one box, from history that every box keeps

## The problem

A segment that was cut off kept its live loads, and lost its forecast and its warning. Those read other schedules' results: last week's, which lie on other segments, and the newest, which only the log could name.

## What was chosen

The briefing lists each result that a chain looks back on, and each window of a table of forecasts. A segment's scribe fetches each once, and multicasts it to its neighbours, which keep one file for each.
The box that is asked takes the live results of its own time, adds that history, and runs the job's own plan as it runs a small query. An island keeps its own closed windows as history too.

## Options that were set aside

These were weighed on paper, and not built.

| Option | Why not |
|---|---|
| A cell keeps only its own keys, as first planned | Nothing says which keys a segment has, short of running the query on each segment's files. Keys also move, and an island may be several segments. All keys of 12,000 feeders are about 0.5 MB a window before compression, so every box keeps all, and an island reads only its own |
| Run it as a job on the island, like other live results | Its input is 100,000 rows. To store that as objects and shuffle it would cost more than the query |
| Make a copy of each output part of its placement | Old outputs move into volumes, which repair would then have to keep on every segment |
| Put the history in the briefing | That goes whole to every box with each change |
| Keep any table that a chain reads | A table of readings changes with each file, and lacks just the rows that an island needs. So a table must have rows ahead of the clock |

## What it costs

Each result that is looked back on crosses every uplink once, in the class of repair, and is one small file on each box. Results of over 1 MiB are not kept, so a roll-up of the main job costs nothing, and has no live result.
A chain without a lookback keeps nothing.

On 3 x 3 boxes of one busy machine, with 450 feeders and about 680 windows of history, each box kept 6.0 MB of disk in 1,488 files. An island's warning reached Alertmanager 3.9 and 4.0 s after the close in two runs, of which 3 s is the grace.

## From the close to a warning

`tools/warning_bench.py` streams readings with `ack=box`, keeps 676 results of 600 feeders, and times each window's new overload until Alertmanager has it. The chain is load, forecast and overload, in a forecaster's own SQL, on segments of 20 Mbit/s.
Each warning's peak was checked, and no other feeder fired. The times include 2 s of lateness, and on an island 3 s of grace.

| Boxes | Rows in a window | Windows | Grid: median; worst | Island: median; worst |
|---|---|---|---|---|
| 4 x 25, one thread each | 18,000 | 5 and 5 | 13.4; 15.1 s | 5.4; 6.6 s |
| 4 x 4, a lightly optimised build | 90,000 | 3 and 3 | 5.3; 5.8 s | 4.3; 4.4 s |

The targets are 5 s and 10 s, with 26 million rows. So the grid misses its own, even with few rows. Both ran on 32 cores that other work kept at a load of 60 to 200, and where the grid's time goes was not traced.

## A wrong guess

The copy of the weather seemed to be only for islands. But a file lies on one segment, so it was the rest of the grid that lost its forecast when that segment was cut off, and missed every warning.
The leader now judges the live result too, whenever a job of the chain has left files out.
