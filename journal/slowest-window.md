# The slowest of 200 windows

## The problem

Operators remember the worst window. Five or twenty windows say little about it, so we ran 200, and asked that the worst be within 1.5 s of the median.

## The run

At 86ff7cb, on 16 virtual machines of 8 cores. Each ran one segment of 25 boxes with 1.3e8 rows a window, on the standing clock, with readings of its own seed.
Two boxes were struck in each window, which is over twice a segment's part of the grid's dozen. On two machines the leader was one of them, which made 20 windows.
Ten more windows did not count, since their commit came before a fault. Every answer was right.

| Windows | Count | Median | 99th percentile | Worst |
|---|---|---|---|---|
| All | 202 | 1.69 s | 3.02 s | 3.45 s |
| With the leader struck | 20 | 2.24 s | | 3.45 s |

**The worst is 1.76 s over the median, so the aim is missed**, by the two slowest windows.

## The five slowest

| Time | Faults | Where it went |
|---|---|---|
| 3.45 s | The leader was killed just before the pin, and a box was slowed | The voters waited 0.77 s, and then three stood at once. The vote split, and they waited as long again |
| 3.38 s | A cut and a slowdown | One machine lost much of its speed for six windows: the same work took 12 to 15 CPU-seconds there, and 8 to 11 before and after. The pin came at 1.9 s, and 15 stand-ins were asked for boxes that were only short of processor |
| 3.08 s | A kill and a cut | The same machine, three windows later. The pin came at 1.95 s, and the shares took 0.87 s |
| 3.02 s | A cut and a kill | The same machine, in the window before that |
| 2.95 s | The leader was cut off just after the pin, and a box was slowed | The election took 0.7 s, and the new leader then asked for the shares again |

## What we learnt

**A voter's patience is learnt, and a slow leader teaches it.** It begins at 0.35 s. But it is half as long again as the longest silence that has ended well
in the last quarter of an hour, and these grids had a fault each minute. With the least patience, a lost leader cost 0.45 s.

We weighed cutting the patience short once pings show that the leader's neighbours answer and it does not. That would also replace a leader that only stalls
for half a second, which [the elections](elections.md) were built not to do, and a change of leader under overload has [already cost us](larger-loads.md). It was not built.

**A whole machine that is slow is beyond the fault model**, as it is 25 faults. The same showed on the full grid. With one of 16 machines at under half speed, five windows
with the leader struck took 3.3, 4.0, 4.2, 4.3 and 6.9 s. A stand-in is always a neighbour, so it is just as slow, and only adds to the load. No rule yet
stops asking when most of a cell lags.
