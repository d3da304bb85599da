# Health of many segments

## The problem

A roll call was one datagram with every box of the grid that was down, and with every monitor. Its lists were cut at 360 runs and about 70 monitors, without a word.
A simulated grid of 120 segments of 6 with every other box dead never agreed on who was down. Every monitor also sent every other a summary five times a second.

## Options

| Question | Option | Outcome |
|---|---|---|
| A roll call that does not fit | A bitmap | Not built. 10,000 boxes take 1,250 bytes, and a sixth of them down has an entropy of 812. The monitors still do not fit |
| | Send changes three times, and everything to a box that has missed some | Not built. It needs a record of what each follower has missed |
| | One account for each segment: the changed ones first, the rest in turn | Taken. Up to about 100 segments all fit each time, and whatever is missed comes round again |
| Summaries that grow with the grid | Stretch their interval | Not built. At 1% of 20 Mbit/s, a dark segment would show after 3.5 s among 80, and 17 s among 400 |
| | Pass on others' verdicts | Not built. A lost route between two segments would then look like a dead segment to all |
| | A few close segments at full pace, and a rumour that makes the others look for themselves | Taken. Every verdict is still first hand |

## Figures

Simulated, at 20 Mbit/s, one run each: `XORCAST_GRID=80x25 cargo test --release -p xorcast-net --test link a_grid_of_many -- --nocapture`.
Times run until every box has the whole picture.

| | 80 x 25 before | 80 x 25 | 120 x 6 before | 120 x 6 |
|---|---|---|---|---|
| Idle share of a segment | 3.4% | 1.0% | 4.6% | 0.7% |
| A sixth of the boxes die, or half in the last two columns | 1.3 s | 1.4 s | never | 0.6 s |
| 13 segments are cut off | 1.0 s | 1.4 s | | 1.5 s |
| They return | 0.4 s | 0.6 s | | 0.6 s |

So a dark segment costs 0.4 s more. Grids of up to 17 segments are as before.

**400 x 25 is not shown.** The run was stopped after 10 minutes of CPU and over 5 GB, with no verdict.

## A wrong guess

A monitor first doubted all segments only once most of its close ones were silent. In the middle of 13 cut-off segments, half of them still answer, so the island took 3.8 s to see that it was one. Two silent ones now suffice.
