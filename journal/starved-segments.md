# 2,000 boxes with starved segments

## The questions

One machine holds 12 segments, and the simulator charges a flat time for each poll. Neither shows what a real leader of 2,000 boxes spends its thread on, nor which of a box's costs grow with 80 segments.

1. Before any work on speed: how long does a window take with the fixes of 0.9.0, and what do the leader and an ordinary box compute after the close, by their stacks?
2. After it: do rows of ordinary windows, starved ones and those with the leader struck come within twice the limit?

3. What do field links, a storm and the brief's grid of 400 boxes take then?

Each takes 40 machines of 8 cores, and the brief's grid 16. Fewer cores would measure only their lack.

## The answer

**The worst of seven windows took 9.1 s, where 0.8.0 took 13 to 48. The aim of twice the limit, 5.2 s, is missed in every window,** and so is the target of 4 s. Each had one job, and no leader changed without a fault.

`bench --preset large --file-gap 10 --last-gap 10` ran at 712ac9fd, with 60 faults, input of a new seed, and DuckDB's answer. The machines' processors lacked AVX-512.
In every window, other guests took 44 to 62% of some machine, and under 10% of a usual one. So no window was calm. [0.8.0's table](where-the-time-goes.md) is from other machines, whose worst lost as much.

The limit is the air that the busiest sound segment was measured to need for its last files, the rows that cross and the output: 2.6 s at the least, as was calculated before. The table's busiest segment is the leader's, by its control. Three figures say when half of the segments had finished, when 90% had, and when the last had.

| Seconds from the close | Window 1 | 2: two starved | 3: leader struck | 4 | 5: two starved | 6: leader struck | 7 |
|---|---|---|---|---|---|---|---|
| **Final result at a client** | **8.9** | **7.1** | **6.6** | **6.1** | **7.3** | **9.1** | **6.7** |
| Last files overheard | 1.3, 1.4, 5.7 | 1.2, 1.5, 4.7 | 1.2, 1.4, 2.3 | 1.2, 1.5, 2.2 | 1.2, 1.6, 3.7 | 1.3, 2.3, 4.9 | 1.3, 1.5, 3.4 |
| Acknowledged | 1.9, 2.0, 6.7 | 2.4, 2.5, 5.6 | 2.2, 2.3, 3.9 | 2.3, 2.5, 3.2 | 2.0, 2.2, 4.5 | 1.7, 3.0, 6.0 | 1.7, 2.2, 4.0 |
| Pin; half have their order | 6.5; 6.8 | 5.3; 5.7 | 3.7; 4.1 | 3.0; 3.4 | 4.4; 4.7 | 5.8; 6.8 | 3.9; 4.2 |
| Reduced | 7.0, 7.1, 8.4 | 5.7, 5.7, 6.4 | 4.5, 4.6, 5.9 | 3.6, 3.8, 5.4 | 4.9, 5.1, 6.8 | 7.3, 7.5, 8.1 | 4.5, 4.7, 5.9 |
| Length of the output | 0.34 | 0.45 | 0.35 | 0.33 | 0.37 | 0.50 | 0.34 |
| Up to the 90%: a usual machine is idle | 67% | 66% | 60% | 45% | 57% | 69% | 52% |
| A mean box computes, of one core; is on disk | 4%; 1% | 4%; 2% | 6%; 1% | 7%; 2% | 5%; 1% | 4%; 2% | 6%; 2% |
| A usual segment sends | 34% | 40% | 50% | 61% | 46% | 33% | 51% |
| Air: a usual segment; the busiest | 2.6; 3.7 | 2.4; 3.9 | 2.5; 3.3 | 2.5; 3.4 | 2.5; 3.8 | 2.7; 3.7 | 2.6; 3.9 |
| Of that, control on the busiest | 1.7 | 1.7 | 1.3 | 1.4 | 1.6 | 1.8 | 1.7 |
| Stolen from the machine with the last files | 55% | 56% | 43% | 44% | 50% | 62% | 48% |
| The last crew's segment | 53 | On that machine | 50 | 53 | 53 | 50 | 53 |

All boxes used 637 CPU-seconds after the close, and 698 at worst, where 0.8.0 used 884 to 1,402. The largest box had 476 MiB.

The two segments that the benchmark starved carried 1.06 and 1.09 times the usual air, and their windows took 1.08 times the others' median. **That meets the target only in form:** the other windows had starved machines too, and worse ones.
On 12 x 25 boxes and one idle machine, where a starved box has a third less again, **the target is missed.** Calm windows took 3.1 and 2.9 s, and starved ones 6.3, 6.6, 5.2 and 5.9, or 1.8 to 2.2 times as long.
Their air was 0.96 to 1.36 times the usual, and each had one job. Their last files were acknowledged at 4.1 to 4.4 s, which is already 1.4 times a calm window. A third run [failed in its set-up](bugs/made-change-says-it-did-nothing.md) while the host was crowded.

| Other cases, at 712ac9fd, with every answer right | Seconds | 0.8.0 | Target |
|---|---|---|---|
| Field links, until the client has every byte. The leader was struck in the second | 10.8, 10.2, 10.3 | 19.2, with no fault | 8: missed |
| A storm on field links, to a result for all spared segments. Each window had four jobs | 10.4, 14.4 | 20.8, 14.9 | 15 |
| Live figures in it; on an island; until all was final after it | 17.5; 5.8; 55 | 27; 6.4; 55 | 10: missed; 10; 300 |
| 400 boxes and 120 GB, with the leader struck. The input's seed is the usual one | 3.9, 4.1, 3.9, 3.3 | 6.7 | 2.5: missed |

The storm's input is now made beforehand, so its boxes had more processor time than 0.8.0's. No machine lost over 30% in it, or over 34% in the last row, whose largest box had 487 MiB.

## Small grids

1f5c3e4b and 712ac9fd ran in turn on a machine of 32 cores, three times each, with new seeds, 12 faults, the leader struck and DuckDB's answers.

| | Seconds to the result | CPU-seconds after the close |
|---|---|---|
| Fleet grid: 0.8.0 | 2.18, 2.10, 2.48 | 19.6, 18.9, 19.3 |
| Now | 2.64, 2.32, 2.66 | 15.8, 15.8, 19.3 |
| Quarter grid: 0.8.0 | 2.07, 2.66, 2.54 | 47.7, 48.6, 50.9 |
| Now | 2.35, 2.22, 5.00 | 47.0, 46.7, 71.6 |

**The fleet grid may have lost 0.2 s or more,** and the cause is not known. Calm windows in the simulator [lost as much](late-segments.md). Its first figure is of a second window, since one fault missed the first, which took 2.11 s.
The third run lost 5% of the machine to other guests on the fleet grid, and 40% on the quarter grid.

## What each change gained

Their own entries have them one by one: [late segments](late-segments.md), [the way to the pin](way-to-the-pin.md), [writers](writers-beside-the-crews.md), [dozing](dozing.md) and [a box's work](work-at-the-close.md).
On 2,000 boxes they ran only together, each time on other machines:

| | d5fd2229, before any | f5dde6bb, with the first steps of each | 712ac9fd |
|---|---|---|---|
| Result | 10.6 s to compute a provisional one, unchecked | 7.6, 8.7, 7.2 s | 6.1 to 9.1 s |
| A usual segment, from overheard to acknowledged | About 1.5 s | 1.3 to 1.8 s | 0.5 to 1.2 s |
| From the pin until half have their order | 0.7 s | 0.4 to 0.7 s | 0.3 to 0.4 s, and once 1.0 |
| The output | 0.9 s | 0.35 to 0.47 s | 0.33 to 0.50 s |

The first run lacked four segments, because [two machines' benchmarks gave up](bugs/tables-made-at-once-overtake-each-other.md). It shows that the fixes before it may already have removed the second job, and with it the worst windows.

## What stands in the way

The best window is 0.9 s over the aim, and the worst 3.9.

| Seconds | What | The measurement |
|---|---|---|
| 1 to 4.4 | **The last files of the worst machine.** No other segment can take them, and leaving them out is no speed | The last segment overhears them at 2.2 to 5.7 s, and a usual one at 1.2. It uses 1.1 to 1.9 times the usual processor time, and at most 1.3 times the air |
| Up to 1.6 | **The largest feeders.** One has 330,000 meters, and a minute of it is one key | In six of seven windows the last crew was on segment 50 or 53. Five owners of 53 took 0.75 to 0.97 s, and others 0.1. A profile has them grouping, sorting and encoding rows again, so such a key probably leaves the reduce's quick path. Which feeders they own was not looked up |
| 0.3 to 1.0 | From the pin to the orders | The job's input is still built file by file |
| 0.3 to 0.5 | From the commit to the client | Not looked into |
| Up to 1 | A late segment reduces twice: ahead, and again for the job | At f5dde6bb, from 5.5 to 6.3 s and from 6.5 to 7.9. The owners' answers ahead are of no use unless all have come |

The large feeders are the cheapest of these. Without them, window 4 would have ended only 0.2 s sooner, as the next crew was on its worst machine, but windows 1 and 5 up to 1.4 and 1.6 s sooner.

## Wrong guesses

- That the last crew would be on the starved machine. It mostly was not. With 12 segments the largest feeder is less than half as large, and it had not shown there.
- That another segment should reduce a starved one's keys. Nine tenths of their rows would have to leave.
- That part of an output could be stored before the pin. One late file touches every part.
