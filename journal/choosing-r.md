# Choosing r

## The problem

r used to follow from a cell's size alone. That suits the grid it was tuned on. On seven others the same rule was 17 to 71%
slower than the best design, and it knew nothing of flash: ten times the data would have meant ten times the wear.

## What each r costs

One segment of 25 boxes on 8 cores, at 200 Mbit/s with s = 12, ran the main job on the quarter grid's busiest segment: 359 MB
of chunks. The commit is 2048e67, and every answer was right. Up to four of these ran side by side on a machine with other
work, so trust airtime and CPU before seconds. Other figures are medians, but for the gain, which is over all runs.

```
xorcast bench --data DIR --segments 1 --nodes-per-segment 25 --threads 1 --clock placed -r R --design D --json FILE
```

| Design | r | Batches | Seconds, each run | Ingest airtime, s | Job airtime, s | XOR gain | Job CPU, s | Largest box, MiB | Flash on a box, MB |
|---|---|---|---|---|---|---|---|---|---|
| None | 1 | 25 | 15.7, 15.7 | 15.6 | 14.6 | 1.00 | 24 | 203 | 53 |
| All subsets | 2 | 300 | 9.7, 9.2, 8.9 | 15.6 | 7.1 | 2.00 | 23 | 210 | 66 |
| All subsets | 3 | 2,300 | 7.3, 7.0, 7.1 | 15.6 | 4.9 | 2.86 | 27 | 244 | 78 |
| All subsets | 4 | 12,650 | 7.2, 7.1, 7.9 | 15.5 | 4.8 | 3.01 | 38 | 349 | 91 |
| All subsets | 5 | 53,130 | 15.8, 13.5 | 16.0 | 8.3 | 2.12 | 65 | 586 | 104 |
| All subsets | 6 | 177,100 | 28.9, 37.4 | 16.0 | 20.8 | 1.39 | 138 | 1156 | 118 |
| Resolvable | 2 | 12 | 15.9, 14.8 | 15.7 | 14.4 | 1.00 | 27 | 217 | 67 |
| Resolvable | 3 | 64 | 8.3, 8.2, 8.4 | 15.5 | 6.7 | 1.99 | 23 | 236 | 80 |
| Resolvable | 4 | 216 | 5.6, 5.6, 5.5 | 15.5 | 4.3 | 3.00 | 27 | 252 | 93 |
| Resolvable | 5 | 625 | 4.9, 6.4, 6.6 | 16.1 | 3.3 | 3.48 | 25 | 265 | 104 |
| Resolvable | 6 | 1,024 | 5.5, 4.6, 5.1 | 15.7 | 2.7 | 4.54 | 28 | 296 | 121 |
| Resolvable | 8 | 2,187 | 4.7, 4.5, 4.4 | 15.7 | 1.9 | 5.82 | 31 | 344 | 147 |
| Whole cell, at 52bf45e | 25 | 1 | 5.7, 5.1, 5.0 | | 0 shuffled | | 43 | 273 | |

![Load in a cell against r, measured and in theory](../docs/reference/load.png)

`tools/plot_load.py` draws that from the JSON files.

- **Ingest airtime does not depend on r.** One broadcast feeds every holder. Each further r costs 13 MB of flash a window.
- **Resolvable r=2 is pure loss.** Its groups have two boxes, so there is nothing to XOR.
- **XOR loses with all subsets from r=5.** A stream is then about 70 bytes, and at r=6 about 12, less than its own overhead.
  r=6 took more airtime than no coding at all, and both broke the limit of 512 MiB. `-r` alone never picks them.
- **The whole cell shuffles nothing and gains nothing.** Every box maps and stores everything, and spills what does not fit.
  Its row is from a later commit with a cheaper map, on a standing cluster that ran alone on its cores but for builds. On the quarter grid at
  65611fc it took 18.7 s where r=5 took 9.0, with 2.7 times the CPU and 593 MB of flash.
- **Flash is what stops r at 5.** r=8 is faster, and would write 14.2 GB a day. r=6 would write 11.6, and r=5 10.0.

## Few batches

At 2048e67 the whole cell took 52 s, which was put down to a machine short of memory. That was wrong: with memory to spare, it
took 142 s just before 52bf45e. One box had the only batch to count. The other 24 answered at once, so it seemed to lag and was
left out. The census was then empty, and one task got every key.

| Change (52bf45e) | Why |
|---|---|
| A census is scaled by the bytes that it covers, and without any it assumes that the map keeps all | Scaling by the members that answered holds only if their shares are equal |
| A stage cuts each batch of a design in slices of at least 2 MiB, up to 24 for each member | All members share the count, and a map that combines. Nothing changes with 625 batches on 25 boxes |

## The model

`crates/coding/src/cost.rs` prices a design for one segment:

```
seconds = fixed + map + max(air, cpu) + min(air, cpu) / waves
flash   = held chunks + shards + spills + 20 kB a file
```

`air` is (1 − r/K) / gain of the bytes, plus what crosses segments. The gain falls as streams get short, which is what
ends all subsets early. `map` and `cpu` are counted in bytes that a box could map, so one measured speed scales both. The
nine constants come from a least-squares fit of time, airtime, gain and map time, over 25 designs on the first five grids
below. The fit is within 25% of each time and, which matters more, mostly has the designs in the right order.

The first model, a0aed59, was the paper's with guessed constants: r maps, and a shuffle divided by the gain. Measuring
taught three things.

- **Batches cost more than bytes.** On the slow grid, all subsets at r=3 took 4.4 s and resolvable r=3 took 3.1 s, with the
  same bytes to map and less airtime for the loser. It has 2,300 batches against 64, and so one wave, which hides no reduce.
- **The reduce dilutes everything.** It costs about eight maps, whatever r is. So where CPU is short the optimum is broad,
  and r=2 is not best even at a twelfth of a core.
- **The constants move with the code.** A fit at 2546dfb put the reduce at 22 maps. It was fitted again at cd662d5, after
  the reduce had been made cheaper and the map overlapped. A large change to either needs another fit. The
  fit has not been repeated since the map became cheaper and short streams gain more ([sorting](sorting.md)).

## Does it choose well?

Each grid ran the main job with `xorcast bench --clock placed --threads 1`, held to some cores of a shared machine. Times
are medians of two to four runs, at cd662d5 for the first five grids and 92ca6e3 for the rest. Runs mostly differed by 5 to
15%. "Chosen" is what a cluster of 92ca6e3, without `-r`, wrote to
its log after its first jobs. S is all subsets, and R resolvable.

| Grid | Boxes, cores | Mbit/s | MB | Seconds by design | Start | Chosen | Over the best |
|---|---|---|---|---|---|---|---|
| Usual | 25, 8 | 200 | 359 | R4 5.39, **R5 4.72**; more above | R5 | R5 | A larger r would need over 90% of the budget |
| Slow CPU | 25, 2 | 200 | 97 | S2 3.44, S3 4.43, R3 3.08, **R4 3.04**, R5 3.56, R6 4.15 | R5 | S2 | **13%** |
| Fast link | 25, 8 | 2,000 | 97 | S2 0.73, S3 1.10, **R3 0.72**, R4 0.82, R5 1.01, R6 1.09 | R5 | S2 | 1% |
| Small data | 25, 8 | 200 | 10 | S2 0.43, S3 0.47, **R3 0.35**, R4 0.35, R5 0.42, R6 0.44 | R5 | R5 | **20%**, or 0.07 s |
| Small cell | 6, 6 | 200 | 72 | S2 1.34, S3 0.87, **S4 0.66**, S5 0.67, R3 1.00 | S3 | S4 | 0 |
| *Not in the fit* | | | | | | | |
| Slow link | 16, 8 | 40 | 48 | S2 4.92, S3 3.32, R4 2.93, R5 2.17, **R8 1.27** | R5 | R8 | 0 |
| Fast link, few cores | 12, 4 | 1,000 | 97 | **S2 1.03**, S4 1.29, R3 1.11, R4 1.16, R6 1.59 | S4 | S2 | 0 |
| Four small cells | 4 x 4, 16 | 200 | 193 | S2 1.19, **S3 0.92**, whole cell 1.25 | S2 | S3 | 0 |

On small data the saving is under the 0.1 s that a change must bring. On the slow CPU the model ranked R4 first once it had
three jobs to go by, but it had already moved, and it makes no second change until the first is in force.

## Not flapping

The first rule was a margin: change for a saving of 8%. A test with 15% of noise in the map's speed broke it on a cell of
19 boxes, which went from S2 to R6 and back. One is bound by airtime and the other by CPU, so noise moves them in opposite
directions. The first guess, that a step in the number of waves was to blame, was wrong. Now the new design must also win
if the speed is a quarter off either way. Likewise a design is taken up within 90% of the flash budget, and dropped at 100%.

## How boxes agree

Files of one window with two designs make two cells. The answer is the same, but each has shorter streams, and they
compete for the air. Three ways were considered, and only the last was built.

| Way | Why not, or why |
|---|---|
| Each box runs the model | They read the log at different times, so they differ just when a choice changes |
| The first box to place a file pins the window's design | A round trip before each window's first broadcast, and either a log entry for each window or a pin that is lost with its keeper |
| **The leader writes a change for two windows ahead** | No box has placed a file of that window, so there is no race. The log grows only when something changes, and the audit trail shows it |

The price is half an hour's delay. A cluster that runs one job, as `xorcast run` does, never leaves its starting design.

## What it leaves out

- Each segment is priced by itself, so a light one may spend flash on time that the busiest segment then wastes.
- Faults are not priced, beyond never taking r=1. With 12 of them, r=1 took 46 s on the full grid where r=5 took 14.
- The flash model was up to 0.6 GB a day above what runs without faults wrote. Spills that faults cause are on top of it.
