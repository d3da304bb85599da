# The fault checks of 0.5.0

The checks that had failed before 0.4.0, or had never been run on it, ran on one machine of 32 cores. Other work kept its load average between
70 and 600, so times say little. Every run is listed, and no limit, seed or workload was changed after one. *Start* is commit a4ad91b.
The others are Start with the changes that they name, and with whatever else had been merged by then.

| Check | Program | Result |
|---|---|---|
| Service seeds 703392 and 706293 | 2978603 | Both fail. With only [the oracle mended](bugs/oracle-expects-failed-backfill.md), both pass |
| Service seeds from 1,700,000 | Start | Stopped after about 4,000, to mend the oracle. 1700501 and 1703623 had failed with the same words, each after a backfill whose job did not commit |
| 10,000 service seeds from 1,700,000 | With that oracle | One failed, 1706988, by [another fault of the oracle](bugs/oracle-misses-last-source.md). 131,885 outputs were right |
| 1,500 service seeds from 1,800,000, and 5,000 plain ones from 1,700,000 | With all changes below | All passed |
| `power-cuts` | Start, and with all changes | All kept, in 35 and 55 jobs |
| `standing`, as it comes | 0.4.0, and Start | All kept, and [neither was void](#the-void-run) |
| `outages standing`: 4 x 8 boxes, 30 windows of 20 s, 3 partitions, 8 power cuts | Start | All kept, in 727 results. Power cuts lose the unsynced writes of spools too |
| `outages standing` | With all changes, at a load of up to 600 | **Broke `refusals_are_clean` and `every_window_ends_whole`**, for one window in each schedule: [a withdrawal was refused](bugs/withdraw-by-twins-name.md). All 434 results were right |
| `outages lossy` | Before the link's changes | **Broke `completes_within_s`** 43 times, and 12 times with its disks in memory, as in the next three |
| The same without the loss | The same | All kept, at a load of up to 300. So starvation was not the cause |
| `outages lossy` | With [sooner polls](bugs/heavy-loss-and-struck-leaders.md) | **Broke it** 5 times |
| `outages lossy` | With later copies too | **Broke it** once, with a job of 22 s. The median job took 2.2 s |
| [Soak](#the-soak), 96 windows | Start | Passed. 413 results were right |
| Soak, 176 windows | With prompt corrections | **Failed** on [one level](bugs/soak-floor-still-rises.md). 762 results were right, and every window ended whole |
| Soak, 176 windows | With receipts' names forgotten | **Failed** on the same level, by 0.161 MB. Two boxes had a profiler attached |
| Soak, 176 windows | fb32edd, where buffers shrink too | Passed, with 0.080 MB |
| `outages lossy` | 991da48 | All kept, in 303 jobs. The slowest first attempt took 9.9 s. Nothing had been changed for it, so the failure above stands |
| 1,500 service seeds from 2,000,000 | With schedules that are removed and set again | All passed, 163 of them with that |
| [12 faults on a full segment](#a-full-segment), 3 windows | With prompt corrections | Right answers. The largest box had 493 MiB of 512 |
| A job over an old window with those faults, twice | With sooner polls | Right answers after 37 and 39 s. The largest box had 318 MiB |

`outages standing` stands in for the four virtual machines of [the run that failed](outside-checks.md#the-runs-before-040), whose timetable was not kept. It has as many
outages of each kind. Its lossy links lose a third of the datagrams, but neither delay nor reorder them, since this kernel has no `netem`. It passed before
[corrections were made prompt](bugs/corrections-wait-on-idle-grid.md), so only that change's own test shows the wait.

## The last runs

On the same kind of machine, beside other work. Load is the average over a minute, as its mean and its most during the run. Each row is one run, and none was void.

| Check | Program | Load | Result |
|---|---|---|---|
| `outages standing` | ab06273, which has the mended withdrawal | 139, 288 | All kept, in 767 results with 18 withdrawals. Every window ended whole |
| [12 faults on the busiest segment](#the-busiest-segment), 3 windows | ab06273 | 174, 242 | Right answers after 5.9 to 11.1 s. The largest box had 482 MiB of 512 |
| A job over an old window with those faults, twice | ab06273 | 78, 111 | Right answers after 39 and 41 s. The largest box had 329 MiB |
| A job that is first seen at the close with those faults, three times | a26dc19 | 60, 84 | Right answers after 16 to 26 s. The largest box had 460 MiB |
| `outages lossy`, to look for the cause | a26dc19, with no change for it | 65, 124 | All kept, in 305 jobs. The slowest first attempt took 4.5 s. That clears nothing, so [the cause was sought in the simulator](bugs/heavy-loss-and-struck-leaders.md#what-was-left) |

## The void run

One run of `standing` at 2978603 had no job with a stand-in. Its record was not kept, so the cause is inferred. A job needs a stand-in only if a share's owner
is lost after the last round, since a round deals a lost owner's keys anew. In a new run of 0.4.0, 16 strikes gave 7 such jobs, at only three moments. Start
had 20. With so few hits, a run with none is to be expected now and then. The check is right to call it void.

## The soak

```
cargo run --release -p xorcast-workload --example make -- data --segments 4 --nodes-per-segment 10 --rows 1e5
tools/check/run soak target/release/xorcast --data data --segments 4 --nodes-per-segment 10 -s 4 --loss 0.01 \
    --windows 176 --window-seconds 12 --retention-windows 20 --faulty 4 --events
```

| Allocated MB, from noon to evening | 96 windows | 176 windows |
|---|---|---|
| The median voter's floor, and what is allowed | +0.33 of 0.96 | +0.54 of 1.27 |
| The median other box's | +0.081 of 0.1 | **+0.149** of 0.1 |
| The leader's floor | 7.5 to 7.8 | 7.9 to 7.7 |

## A full segment

```
cargo run --release -p xorcast-workload --example make -- data --segments 2 --nodes-per-segment 25 --rows 2.525e8 --compact
xorcast bench --preset standing-busiest --segments 2 --data data --repeats 3 --file-gap 8 --last-gap 25
xorcast bench --segments 2 --nodes-per-segment 25 --data data --clock placed --power-cut --busiest --faults 12 --fault-span 0.1 --repeats 2
```

These are two average segments of the full grid, with their disks in memory and wider gaps between files. The full grid's busiest segment has more rows, and 493 MiB
leaves little room. 500 boxes were not tried.

## The busiest segment

The full grid's busiest segment has 1.18 times the average input, by its files at a hundredth of the rows. With `--rows 3.03e8` the larger of two segments has 1.22 times, and takes all 12 faults.
The two commands above ran on that, with disks in memory, and then this one:

```
xorcast bench --preset busiest --segments 2 --data data --repeats 3
```

The peak is the largest resident size of any box. The other 14 segments were not there, and no voter had a day's log, which takes 104 MB more and would have to come out of its caches.

## Planted bugs

All 50 were caught on Start with prompt corrections. Each was swept from seed 0, 20 seeds at a time, until it showed the promise that its patch expects. Most took 20 seeds.
`log-terms-not-skipped` took 1,000, `service-own-clock-expires` 400 and `service-receipt-excused` 120.
With all changes, 14 were run again and caught, among them the three whose patches had to be rewritten.

## What the fixes cost on a small grid

At commit 7f63fee, in turn with 0.4.0, three times each on an idle machine: `xorcast bench --segments 2 --nodes-per-segment 8 --rows 4e7 --faults 4` took 2.39 s
against 2.38, with 4% more CPU time. The same with `--clock standing --file-gap 0.7 --last-gap 4 --repeats 2` took 0.89 s against 0.85.
At commit 54657f5 the quarter grid's `standing` took 2.09 s against 2.12.
