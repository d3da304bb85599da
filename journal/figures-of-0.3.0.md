# The figures of 0.3.0

Every run that stood behind that release's manual, with its commit. [Performance](../docs/operations/performance.md) has today's.

Every timed run's answer was checked: against DuckDB's for the Python generator's readings, and otherwise against `xorcast reference`.

## Method

| Grid | Boxes | Rows | CSV | Hardware |
|---|---|---|---|---|
| Full | 16 x 25 | 2.07e9 | 120.5 GB | 16 virtual machines of 8 cores, one for each segment and its emulator |
| Quarter | 4 x 25 | 5.1e8 | 30 GB | One virtual machine of 32 cores |

Both give a box a third of a core, and each segment the same load. The cores are AMD EPYC ones, whose speed varies
by up to a factor of 2 between machines. Segments are emulated at 200 Mbit/s, s is 12, and r is the starting value of 5.
The main job's input comes from a separate Python generator whose statistics `xorcast bench` follows, with seeds that nothing was tuned on.

The *warm* clock runs from handing each box its last minute's file to the commit. Repeats use the first 14 minutes again.
Faults are kills, pauses, slowdowns and cuts in equal parts, on random boxes at random times after the last
acknowledgement. One whose time comes after the commit is left out.
Each figure names its preset: [Benchmarks](../docs/operations/benchmarks.md) describes `xorcast bench --preset NAME --data DIR`, on one machine or several.

## The main job

The warm clock, with 12 faults (`main`). The target is 15 s for the worst of ten runs on the full grid.

| Grid | Commit | Runs | Median | Worst |
|---|---|---|---|---|
| **Full**, with `--seed 2 --fault-span 7`, so that all 12 faults fell in every run | c2037a4 | 10 | **10.6 s** | **12.1 s** |
| Full, with the default span: one run had 10 faults | f4fe614 | 10 | 10.5 s | 11.5 s |
| Quarter | 7cfdc30 | 10 | 8.2 s | 8.5 s |
| Quarter, with other faults, in turn with the next row | 207e769 | 9 | 8.2 s | 10.5 s |
| The same on the [first working commit](baseline.md) | fb0e5a4 | 9 | 10.6 s | 12.5 s |

Two changes of the program are later than c2037a4, and have not been timed on the full grid. They are a smaller replay window in
the link, and a check in the survey of clocks. In turn with the last two rows, c2037a4 took 7.9 s at the median and 10.3 s at worst.

## Other measures

On the full grid, at commit f4fe614:

| Measure | Preset | Runs | Median | Worst | Target |
|---|---|---|---|---|---|
| Without faults. The worst was its cluster's first job | `no-faults` | 3 | 9.8 s | 11.6 s | Faults add at most 3 s: 0.7, and 2.4 between the extremes |
| With 1% frame loss, no faults | `lossy` | 3 | 10.4 s | 11.4 s | At most 10% more: 6% at the median |
| Cold: all 15 files at once | `cold` | 3 | 31.8 s | 32.5 s | 40 s |
| All 12 faults on the busiest segment | `busiest` | 3 | 16.0 s | 16.9 s | 30 s |
| No locality | `scattered` | 5 | 30.3 s | 32.2 s | 35 s |
| With `-r 1`, and faults within 25 s | `uncoded` | 2 | 27.2 s, the better | 51.2 s | Coding 1.5 times faster: 2.6 against the better |
| Busiest segment's airtime after submission | `main` | 10 | 6.7 s | 8.0 s | 2.2 times less than `-r 1`: 3.6 against its better run's 23.8 s |
| Largest box, resident | | | | 367 MiB | 512 MiB |
| Flash on the busiest box, 96 such windows a day | `main` | 10 | 11.1 GB | 11.4 GB | 12 GB |

The benchmark keeps r fixed. A running cluster [lowers it](../docs/internals/storage.md#choosing-r) where a segment would pass its flash budget.

On one machine of 32 cores, at commit 7cfdc30. Only the first used the Python generator:

| Measure | Preset | Runs | Median | Worst | Target |
|---|---|---|---|---|---|
| Close to provisional result, by spool and schedule, a dozen always faulty, quarter grid | `ordinary-day` | 4 | 10.3 s | 11.5 s | 18 s |
| One segment at r=3, plain over coded airtime | `coding-gain` | 3 | 2.96 | 2.96 | 2.8 |
| One segment with ten times its data, on 8 of the cores | `tenfold` | 3 | 53.0 s | 54.4 s | 150 s |
| Its largest box, resident | `tenfold` | 3 | | 400 MiB | 512 MiB |
| 1,000 boxes, an almost empty job | `thousand` | 5 | 1.3 s | 1.4 s | 5 s |

### Against Spark

Cold, on 4 x 4 boxes with 8e7 rows and a core a box, in network namespaces whose segments the kernel caps. xorcast used
real UDP multicast (`tools/multicast_bench.py`, 7cfdc30). Both read the same files, on a machine that ran nothing else.
[The race](spark-race.md) has the conditions.

| Engine | Runs | Median | Worst | Bytes on all segments |
|---|---|---|---|---|
| Spark 4.3.0, default | 1 | 266 s | | 14.9 GB |
| Spark, tuned | 3 | 116 s | 119 s | 1.63 GB |
| **xorcast** | 3 | **4.9 s** | 5.2 s | 0.29 GB |

Our worst run is 21 times faster than Spark's best here, of 110 s, and 17 times faster than its best on another machine, of 87 s. The target is 10.

### TeraSort

`terasort -r R` sorts 1.2 GB on 16 boxes and one segment of 100 Mbit/s. It is timed as the papers do, from placed input to
sorted parts on the reducers. The machine ran nothing else, and the commit is 5757533 (r=1: 3986fef).

| r | Runs | Median | Worst | Median against r=1 | Target | With the output's copies | And with placing the input |
|---|---|---|---|---|---|---|---|
| 1 | 3 | 97.5 s | 97.5 s | | | | |
| 3 | 3 | 29.3 s | 29.3 s | 3.3 | 3.1 | 116 s | 202 s |
| 5 | 3 | 16.8 s | 16.9 s | 5.8 | 6: **missed** | 104 s | 189 s |
| 8 | 3 | 9.9 s | 10.9 s | 9.9 | 10: **missed** | 97 s | 182 s |

Both misses come from 1.4 to 2.5 s of map before the first packet, while the air is idle. [Sorting](sorting.md) has the details.

## Where the time goes

| Main job, full grid, 12 faults | Median | Limited by |
|---|---|---|
| The last minute's ingest | 1.6 s | Airtime |
| Planning, and the first fifth of the map | 0.8 s | CPU, while the air is idle |
| Shuffle, with the rest of the map and most of the reduce | 7.2 s | The busiest segment's airtime, of which cross-segment rows take about half |
| The last wave's reduce | 0.4 s | CPU |
| Storing the output, and the commit | 0.3 s | Round trips and fsync |

The busiest segment carries 8.2 s of airtime, which is 78% of the whole time. All of it takes 0.34 µs of CPU a row.
