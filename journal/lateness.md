# One way to tell that a box is late

**Chosen:** the link keeps one record of late boxes, and one rule that compares a box with its peers. Waves and tasks also ping their last few boxes.
A job with faults takes about half a second less, and one without takes the same.

## The problem

A stage kept a list of slow boxes and forgot it at its end, and the vault kept another. Waves and tasks each had a rule for comparing a box with its peers.
Three files had a slowest speed, of 400, 500 and 1,000 kB/s, whatever the link. Only standing jobs and puts used the link's pings, and the leader took naps of its own
beside the link's.

## What there is now

| Part | Says | Used by |
|---|---|---|
| `stragglers.rs` | A box answers pings later than its neighbours, or has stalled. Also how long bytes may take at the segment's share | Puts, pulls, repairs, waves, tasks, standing jobs, the grace, a stalling leader |
| `cohort.rs` | Most boxes with like work have finished, and this one is far behind | Waves and tasks |
| `lateness.rs` | How late a box has been lately, in four degrees | Written and read by puts, fetches, waves and tasks |

- **Pings alone would not do.** A box whose flash or whose reduce is stuck answers them promptly. So the peers' times stay, and pings only end a wait sooner.
- **Pings go to few.** Watching all 400 boxes throughout a job would take about 3% of the leader's segment (calculated). So only the last eighth of a cohort
  is watched, and boxes that are being avoided. Those then stay out for as long as they stall, and do not come back for the last wave.
- **A verdict by time does not clear `keeps_pace`.** That was the first plan. But the scheduler spends no grace on a box that does not keep pace, so a wave's wrong guess
  would have made a result provisional.
- **Fresh evidence beats old.** A record that outlasts its job would keep a box out for 24 s after it had recovered. So one that is on time with its count, or with a pack, is cleared.
- **A transfer is never given less time than at 1 MB/s.** On a wide link the map and the disk are the limit.

## Figures

`xorcast bench`, with all boxes on one virtual machine of 8 cores. Two machines ran both programs, in opposite orders and with different seeds.
The times are the median and the worst, in seconds from the submission to the commit. Every answer was right.

| `--preset main` with | Runs each | Before | After |
|---|---|---|---|
| `--segments 1`, no faults | 4 | 4.93 (5.64); 5.22 (6.12) | 5.38 (5.68); 5.27 (5.79) |
| `--segments 1 --faults 4` | 8 | 5.79 (6.85); 5.82 (7.95) | 5.95 (6.83); 5.15 (5.56) |
| `--segments 1`, 12 faults | 6 | 12.29 (14.31); 11.69 (13.12) | 10.99 (12.29); 9.07 (12.70) |
| `--segments 2 --rows 1.26e8 --faults 8` | 8 | 8.37 (13.14); 6.18 (6.82) | 7.93 (9.17); 6.31 (8.71) |
| `--segments 2 --rows 3e7`, no faults, twice on one machine | 12 | 1.72 (1.98); 1.64 (1.84) | 1.67 (1.79); 1.63 (1.75) |
| `--segments 2 --rows 3e7 --faults 8` | 24 | 3.60 (4.78); 3.37 (5.90) | 3.05 (4.49); 2.85 (3.73) |
| 2 x 12 boxes, `--rows 1.2e7 -s 4 --faults 4 --mbps 20 --delay-ms 40` | 8 | 4.34 (4.94); 4.51 (4.88) | 3.95 (4.27); 4.03 (4.72) |

The large runs keep the machine's processors busy, and their CPU time varied by a tenth from run to run. The first, second and fourth rows are within that.
The parts were not timed one by one.

On the standing clock, with one segment and 6e7 rows, from the close to the result:

| Faults | Windows | Before | After |
|---|---|---|---|
| 3 boxes | 5 | 1.31 (2.18) | 1.21 (1.35) |
| The leader, slowed | 6 | 2.69 (3.07) | 1.69 (2.34) |

The leader used to look every 500 ms, and wait for ten long naps. It now naps all the time, and hands over after three. Neither run had a needless hand-over.
But on a machine that also ran the fault matrix, the lead changed hands needlessly about four times in two and a half minutes: watching five voters for 180 ms does not always
show that all are overloaded. On a grid that is short of processors this was worse: each hand-over dropped the round that had caused the stall, and no
round ever ended. So hand-overs now stop for five minutes after four short terms in a row.

## What keeps a rule of its own

- **Storing large results** goes by silence. A cohort of parts would never find a stuck box late if it held over half of them.
- **A put and a fetch** also go by silence, since their answers queue behind each other on the air.
- **A standing job's owners** are compared with the slowest of those that have finished. A cohort compares with a quantile, which is sooner. That was not tried, because a stand-in costs processor
  time just when it is scarcest.
