# What the fixes since 0.6.0 cost

The main job on 100 boxes with 12 faults: `xorcast bench --preset standing --segments 4 --rows 5.05e8 --compact --repeats 1`.
It ran three times for each commit, in turn, on an idle machine of 32 cores with the boxes' data in memory. Every answer was checked. These are medians, with ranges.

| | 0.6.0 (a08c9b21) | 1954067b |
|---|---|---|
| CPU of all boxes in the window, s | 646 (631 to 812) | 686 (657 to 690) |
| The same from the close, s | 46.2 (46.0 to 48.7) | 47.5 (47.1 to 49.4) |
| The busiest segment's airtime in the window, s | 18.7 (18.7 to 18.9) | 18.7 (18.7 to 18.7) |
| The largest box, MiB | 456 (437 to 462) | 460 (460 to 462) |

The host was busy during the first run of 0.6.0, which gave its highest figures. So the fixes probably cost about 6% more CPU, though the ranges overlap.
The further sync before a 202 is not in this job. Each [bug's file](bugs) has what its fix costs in waiting and in operators' work.
