# The figures of 0.8.0

Every run behind [Performance](../docs/operations/performance.md), but for [the large grid's](large-grid.md). Unless stated they had a machine of 32 cores to themselves, and every answer was right.

## Against 0.7.0

`bench --preset fleet --strike-leader --repeats 1` ran for each in turn, with seeds 81 to 83.

| | Close to result, s | Control on the busiest segment, s |
|---|---|---|
| f9c7d4b3 | 4.05, 3.07, 2.72 | 0.86, 0.44, 0.46 |
| 8264d2a8 | 2.37, 2.45, 2.38 | 0.23, 0.20, 0.33 |

## At 8264d2a8

| Run | Seconds |
|---|---|
| Fleet: random faults; the leader on field links | 2.34; 3.86 |
| Fleet: the query with `lag`; that with a large output | 3.69; 10.69 |
| Quarter, three runs, median and worst: the leader struck; first seen at the close | 2.73, 3.29; 9.07, 9.51 |
| Side by side, in hurried windows: the pair at 5 Mbit/s with 6 faults; at 2; one segment at 128 MiB; a sort at r=8 | 8.12; 19.30; 1.24 and 1.25; 10.04 |
| Beside those, the pair at 1 Mbit/s | 55 of air after the close. It was stopped before its check |
| Beside those, one segment without multicast | 47.5 |

The last looked like a step back from 10.5 s, and was a fault of the set-up. Files came 5 s apart and need more air than that, so a repeat had 39 of them waiting at the close.

## At bca859cc

| Run | Seconds |
|---|---|
| Quarter: cold, median and worst of two; the leader struck, once | 21.49, 21.70; 2.42, of which 1.64 before the pin |
| Side by side: sorts at r=3, 5 and 8; `coding-gain`'s air, coded and plain | 30.51, 19.30, 11.98; 3.90, 11.52 |
| Side by side, two paced windows of 2 minutes, median and worst: 5 Mbit/s with 6 faults; 2 Mbit/s; no multicast | 10.38, 10.99; 20.84, 24.08; 10.69, 11.51 |
| Beside those, 1 Mbit/s | A window lasted until the next one's close, and the benchmark gave up |
| `ten-schedules` | Stopped by its time limit before it had a figure |

The sorts are slower than [0.3.0's](figures-of-0.3.0.md) 29.3, 16.8 and 9.9 s, which each had a machine alone. Whether sharing explains all of that is not known.
The paced runs' machine waited 182 s for its host's cores, and that may be why they are slower than the hurried ones.

The pair's window at the true pace ran at 12dbf9d3, under a load average of 50 to 150. Its rounds sent 14.3 MB for 39.7, and its result took 2.98 s.
