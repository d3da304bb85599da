# Figures of 0.4.0 to 0.7.0

The manual had these before 0.8.0, with their methods. [Performance](../docs/operations/performance.md) has today's.

[Release 0.6.0](#release-060) has the newest figures. All others are those of 0.4.0, unless they name another release.

Every timed run's answer was checked, but for two storms that say otherwise: against DuckDB's for the Python generator's readings, and otherwise against `xorcast reference`.
Provisional results on several machines were checked against a job over the same files with the plain shuffle.

## Method

| Grid | Boxes | Rows | CSV | Hardware |
|---|---|---|---|---|
| Full | 16 x 25 | 2.07e9 | 120.5 GB | 16 virtual machines of 8 cores, one for each segment and its emulator |
| Quarter | 4 x 25 | 5.1e8 | 30 GB | 32 cores, on one virtual machine or on four |

Both give a box a third of a core, and each segment the same load. The cores are AMD EPYC ones, whose speed varies
by up to a factor of 2 between machines. Segments are emulated at 200 Mbit/s, s is 12, and r is the starting value of 5.
The main job's input comes from a separate Python generator whose statistics `xorcast bench` follows.

Faults are kills, pauses, slowdowns and cuts in equal parts. Each figure names its preset, and [Benchmarks](../docs/operations/benchmarks.md) describes the presets and clocks.

## Release 0.6.0

These ran on one machine of 32 cores, with the boxes' data in memory, so fsyncs cost nothing. Times run from the window's close, with 12 faults unless stated.
The *fleet grid* is 4 x 25 boxes at 20 Mbit/s, with 26 million rows. **Most figures are of one window**, and say little of the worst.

| Case | `xorcast bench --preset` | Commit | Measured | 0.5.0 | Target |
|---|---|---|---|---|---|
| Fleet grid | `fleet` | 97ae2713 | 2.4 s. Three earlier windows had a median of 2.6, and a worst of 2.7 | 7.8 s | 2 s: **missed** |
| Its window: the busiest segment's airtime; CPU | | 97ae2713 | 30 s; 324 s | 53 s; 579 s | 24 s; 120 s: **missed** |
| A query with `lag`, whose key has no time | `fleet --sql FILE` | 97ae2713 | 3.7 s | 36 s | 6 s |
| A query with 900,000 rows of output | `fleet --sql FILE` | 97ae2713 | 10.9 s | 255 s | 12 s |
| Fleet grid at 5 Mbit/s, with a minute's files every 14 s | `fleet --mbps 5 --file-gap 14 --last-gap 30` | 97ae2713 | No final result in a minute | None | 8 s: **missed** |
| Quarter grid: median and worst of three | `standing --segments 4 --rows 5.05e8 --compact` | 9738c6a8 | 2.00 s, 2.39 s | 1.90 s, 2.27 s, in turn | 1.9 s: **missed** |
| Its window: the busiest segment's airtime; CPU | | 9738c6a8 | 19.3 s; 634 s | 20.5 s; 651 s | |
| Quarter grid, ten schedules, no faults: the last result | `ten-schedules --compact` | 97ae2713 | 4.8 s | 12.5 s | 6 s |
| Fleet grid, writes with `ack=grid`, no faults: the slowest 1% of answers; airtime against files | `fleet-streams` | a0280dfe | 1.09 s; 1.92 times | | 1 s: **missed**; 2 times |
| 16 x 25 with almost no input: CPU; control traffic on the busiest segment; flash | `standing --rows 8e6 --fault-span 0.2` | Before 9738c6a8 | 374 s; 14 MB; 299 MB | 597 s; 93 MB; 995 MB | 200 s: **missed**; 15 MB; 300 MB |
| 40 x 25 with almost no input | `standing --segments 40 --rows 2e7 --file-gap 6` | Before 9738c6a8 | 13 s | No result | 5 s: **missed** |

No box passed 470 MiB. The other runs on the fleet grid shared the machine with the one at 5 Mbit/s, which takes about three cores. The last two rows are from an earlier set of runs, and
a0280dfe stands for the same change on a slightly older base.

### On 2,000 boxes

80 x 25 boxes at 20 Mbit/s ran on 40 virtual machines of 8 cores, which gives a box half the processor time that the other figures assume. A few machines lost a fifth of their time to other guests.
The input came from an independent generator, and DuckDB gave its answer. Each row is one run.

| Case | `xorcast bench --preset` | Measured | Target |
|---|---|---|---|
| 60 faults, one window | `large --file-gap 10 --last-gap 10 --repeats 2 --strike-leader-in 2` | 6.2 s, and every byte at 8.1 s | 4 s: **missed** |
| The leader among them | Its second window | 13.2 s, after a provisional result. Every byte at 14.7 s | 4 s: **missed** |
| After the close, the worse window: control on the busiest segment; CPU | | 2.2 s; 860 s | 0.4 s; 400 s: **missed** |
| 13 segments cut off or dark, and one lossy: two windows | `storm --segments 80 --rows 5.2e8 --storm-segments 13 --repeats 2` | 11.7 s, then none for all spared segments in its slot. The calm window before took 30 s, and the one after 23 s | 15 s: **missed** |
| Live results in that storm, worst | | 47 s, and 5.2 s on an island. None that was whole in the window after | 10 s: **missed** |

The first three rows are of 8dd8ced2, with every answer right. The storm is of 97ae2713. The storm's input was the benchmark's own, made on the same machines meanwhile. It was stopped over three minutes after the return, when not all was final and its answers had not been checked.
The journal says what went wrong in [the storm](first-large-grid.md), and [where the time goes](large-grid.md).

### In a storm

```
xorcast bench --preset storm --period 30 --rows 1.56e8 --window-seconds 60 --file-seconds 30 --repeats 2
```

That is 12 x 25 boxes at 20 Mbit/s, with windows of a minute and twice the fleet's load. For two windows the leader's segment is cut off, one is dark, and one loses 80% on its uplink.
It ran twice, before the release's last changes. The second run was stopped before its answers were checked.

| Measure | First run, worst | Second run, worst | Target |
|---|---|---|---|
| From the close to a result for all spared segments | 9.3 s | 9.1 s | 15 s |
| From new files to a live result, on a spared segment | 5.0 s | 22.6 s | 10 s: **missed** once |
| The same on the segment that is cut off | 6.4 s | 5.1 s | 10 s |
| The first window after the return: a result for all spared segments | Not in its slot | Not in its slot | No missed slot: **missed** |
| From the return until all is final | 162 s | Over 170 s | 10 minutes for an hour's backlog: not run |

With 7e05ca5b it ran once more, as a lightly optimised build on a busy machine. Every slot was kept, and every answer right. Results took up to 12.7 s, and all was final 45 s after the return.
Live figures still **missed** their 10 s: they took up to 27 s in the storm, and 17 s after it.

That build gave the fleet grid at 5 Mbit/s a right final result 12.2 s after the close, in one window. On one shared machine, 400 boxes were starved of processor time and gave no result.

## The main job as a schedule

From the window's close until a waiting client has the result, with 12 faults, on the full grid. A box's files come 3 s apart, not 60.
The program was tuned on these readings, but with other faults.

| Case | Preset | Windows | Median | Worst | Target for the worst |
|---|---|---|---|---|---|
| **Faults on random boxes, at the close** | `standing` | 20 | **3.2 s** | **3.75 s** | 2.5 s: **missed** |
| A dozen are faulty from before the close: to the provisional result | `ordinary-day` | 5 | 3.6 s | 6.0 s | 3 s: **missed** |
| Then from their return to the final result | `ordinary-day` | 5 | 2.9 s | 3.3 s | 3 s: **missed** |
| The leader is among the 12 | `standing-leader` | 3 | 13.4 s | 14.4 s | 3.5 s: **missed** |
| All 12 are on the busiest segment | `standing-busiest` | 3 | 9.2 s | 34.5 s | 3.5 s: **missed** |
| 30 ms between segments, fsyncs of 10 to 100 ms, 1% loss, files 4 s apart | `standing` | 2 | 4.9 s, the better | 7.7 s | 3.5 s: **missed** |
| No locality, on the quarter grid, files 5 s apart | `standing-scattered` | 3 | 4.8 s | 4.8 s | 4.5 s on the full grid: **missed** |

When these were measured, a new leader had none of the rounds' results, and ran the whole job. So did the slowest window with all faults on one segment.
A new leader now [goes on with the same work](../docs/internals/standing.md#faults), which took 3.6 to 4.4 s [on the quarter grid](standing-jobs.md#a-lost-leader).

In the first row the largest box had 395 MiB resident, and the busiest wrote 11.6 GB to flash for a day of such windows. In the others the largest had up to 436 MiB, but for
all faults on one segment: there one had 594 MiB, over its budget of 512. That case has not run on the full grid since caches yield to the budget. On two
segments, the largest box of 0.5.0 had 493 MiB at average load, and [482 MiB at the busiest segment's](fault-checks.md#the-busiest-segment).

### Where the time goes

| First row | Median | Worst | Limited by |
|---|---|---|---|
| The last files are parsed, broadcast and listed | 1.92 s | 2.25 s | The busiest segment's processors |
| Owners take in the new rows, and reduce four minutes | 1.01 s | 1.29 s | A round of pulls, then processors, then the last stand-in |
| The leader plans, and writes and stores the output | 0.22 s | 0.28 s | One core, and fsync |
| The pin's and the commit's entries in the log, and the answer | 0.10 s | | Round trips |

From the close to the commit, the busiest segment's boxes and emulator use 18 CPU-seconds on their 8 cores, and its air is busy for 1.85 s.
So here the processors set the pace. With a processor for each box the floor is the airtime, about 1.7 s. [Standing jobs](../docs/internals/standing.md) explains the steps.

In a whole window, XOR multicasts take 3.8 s of that segment's 25.3 s of airtime. They carry the rows of the first 14 files that stay in the segment and that
their owner does not hold, which is about two thirds of the window's bytes.

## A job that is first seen at the close

The warm clock, with 12 faults (`main`). On the quarter grid, 0.4.0 and 0.3.0 ran in turn on one machine.

| Measure | Runs | Median | Worst | 0.3.0: median, worst |
|---|---|---|---|---|
| Full grid | 3 | 14.2 s | 14.6 s | 10.6 s, 12.1 s, on other machines |
| Quarter grid | 6 | 8.7 s | 9.4 s | 10.4 s, 11.1 s |
| Quarter grid, all 15 files at once (`cold`) | 3 | 22.7 s | 22.9 s | 26.6 s, 28.4 s |
| Plain over coded airtime, one segment at r=3 (`coding-gain`) | 3 | 2.95 | 2.95 | 2.95 |

The full grid's figure is from before [a fault in placing files](left-out-members.md) was mended. On the quarter grid the largest box had 456 MiB resident, where 0.3.0 had 310.

Against the [first working commit](baseline.md), in turn on one machine, the quarter grid's `standing` took 1.96 s at the median and 2.08 s at worst, in three windows.
That commit does all its work after the close, and took 12.8 s and 15.2 s in six runs of `main`.

The following were measured with 0.3.0, and not since. [The journal](figures-of-0.3.0.md) has every run.

| Measure | Preset | Runs | Median | Worst |
|---|---|---|---|---|
| Full grid, all 15 files at once | `cold` | 3 | 31.8 s | 32.5 s |
| Full grid, no locality | `scattered` | 5 | 30.3 s | 32.2 s |
| Full grid, without coding | `uncoded` | 2 | 27.2 s, the better | 51.2 s |
| 1,000 boxes, an almost empty job | `thousand` | 5 | 1.3 s | 1.4 s |

## Serving more

On the quarter grid on four machines and on the standing clock, unless stated. The rows for schedules and queries have a fifth more readings, as the full grid's busiest segment does, and no faults.

| Case | Runs | Measure | Median | Worst | Floor | Target |
|---|---|---|---|---|---|---|
| Ten schedules by feeder and minute (`ten-schedules`), against one | 2 | A window's airtime | 1.08 times | 1.08 | 1.0 | 1.3 |
| | | The first one's result, which alone takes 2.84 s | 2.79 s, the better | 4.72 s | 2.84 s | 0.3 s more: **missed** once |
| | | The last one's result | 22 s | 23 s | 15 s for this CPU | |
| A query by hand with that key, over the window just closed | 4 | Its time. It adds under 0.05 s of airtime | 1.9 s | 2.2 s | | |
| A lookup table gives the feeder (`--workload lookup`), with 12 faults | 3 | Airtime after ingest, against none | 1.13 times | | 1.0 | 1.3 |
| | | A window's CPU, against none | 1.30 times | | 1.03 | 1.3 |
| | | From the close to the result | 2.93 s | 3.05 s | 2.4 s, as without it | 3 s: **missed** once |
| Totals that combine before the shuffle, as a job over placed input | 6 | From submission to commit | 2.5 s | 2.7 s | 1.3 s | 2.5 s on the full grid: not timed there |
| Ten times the rows on one segment and 8 cores, at r=3 and without faults | 3 | From the close to the result | 23.9 s | 27.0 s | 12.1 s of airtime, or 16.5 s for this CPU | 20 s: **missed** |

The last row is `tenfold --clock standing -r 3 --file-gap 30 --last-gap 55`, and its largest box had 468 MiB resident. In the slow window of ten schedules, a provisional job ran first.
[Borrowing](borrowing.md), [lookup joins](lookup-joins.md) and [larger loads](larger-loads.md) have the trials.

## Flash and late rows

One segment had the load of the full grid's busiest, on 8 cores. The floor for flash is one whole copy and 24 shards of an eleventh, spread over 25 boxes.

| Measure | Preset | Measured | Floor | Target |
|---|---|---|---|---|
| The busiest box's writes a day, the spool aside | `standing`, 2 x 25 | 5.3 GB | 4.9 GB | 6 GB |
| A job over an old window, or after a power cut | `--clock placed --power-cut` | 17.7 s | 16 s | |
| With 1% of each file's rows spread over the past day: the ingest's airtime, against none | `late-rows`, 1 x 25 | 1.05 times | 1.04 | 1.2 |
| The same: its writes | `late-rows`, 1 x 25 | 1.12 times | 1.08 | 1.2 |
| The same: until each of 96 windows has run again, on a tenth of the time, as from a window's ninth final result | Calculated from the second row | 4.7 h | 4.3 h | 6 h |

[Storage](../docs/internals/storage.md#copies-in-memory) has the other settings, and the limits of late rows.

## Queries

`tools/query_bench.py` on one virtual machine of 8 cores, with 2 x 8 boxes and s = 7. The grid holds a day: 41 million readings, and the main job's 96 results,
which have 3.5 million rows and 260 MB of CSV. Each figure is the median of nine, with the worst in brackets, in milliseconds. It includes starting the client.

| Query | `xorcast sql` | curl | psql | DuckDB in one process, one run |
|---|---|---|---|---|
| `SELECT 1` | 51 (56) | 50 (54) | 82 (96) | 1 |
| One meter at one time | 86 (113) | 93 (100) | 92 (111) | 4 |
| One feeder in one result | 105 (118) | 111 (119) | 143 (161) | 3 |
| Sums by feeder over 96 windows of readings | 241 (274) | 241 (271) | 338 (360) | 42 |
| One feeder's day, from 96 results | 531 (584) | 543 (571) | 526 (593) | 8 |
| Every feeder's day, from 96 results | 1,462 (1,512) | 1,476 (1,554) | 1,483 (1,505) | 17 |

These are release 0.5.0's figures, from before [small queries and volumes](../docs/reference/results.md). To read all keys of a long stretch often,
schedule a [roll-up](../docs/reference/schedules.md#roll-ups---every-and---lookback), and query its smaller results.

## A file every 10 s

One segment of 25 boxes on 8 cores, with 126 million rows a window and no faults: three windows of `small-files --segments 1 --rows 1.26e8`, against one
of `standing` with a file a minute. It has not been timed on several segments, where rows must also cross between them.

| Measure | A file a minute | Every 10 s | Floor | Target |
|---|---|---|---|---|
| From the close to the result | 1.54 s | 1.16 s, worst 1.17 | 0.21 s of airtime, or 1.0 s for this CPU on 8 cores | 1.2 s on the quarter grid |
| A window's airtime | 16.1 s | 26.1 s: 1.62 times | 1.47 times | 1.5: **missed** |
| Of which the files' broadcasts | 12.8 s | 19.2 s: 1.50 times | 1.47 times | |
| Flash written in a window, by all boxes | 1,101 MB | 1,879 MB: 1.71 times | 1.47 times | 1.5: **missed** |

The floor of 1.47 is the ratio of the coded rows: a meter's run has 10 rows in place of 60, and still pays for its name and its first values.
Control traffic is most of the further airtime, at 2.5 s against 0.8. On flash, each file also costs every box a pack of its own, and an entry in the log.

## Against other designs

### One central server

Each box could send its files to one DuckDB server, as sorted Parquet, and the server could patch its results each minute with hand-written SQL.
These times are **calculated** from one segment's measured bytes and CPU time, for the full grid, with no faults and no second copy:

| Server | From the close to the result |
|---|---|
| 32 cores, with 3.2 Gbit/s into it | 4.2 s |
| 128 cores, as many as the grid has here | 2.6 s |
| Any, behind one link of 200 Mbit/s | Over 21 s |

So choose a central server if you have a fast backbone into a machine room, and can live with one point of failure and with SQL that is tuned by hand. It is
simpler, and with as many cores it is faster. Choose xorcast where that backbone is lacking, or where the result must come whichever machines fail.

### Spark

Cold, on 4 x 4 boxes with 8e7 rows and a core a box, in network namespaces whose segments the kernel caps. xorcast 0.3.0 used
real UDP multicast (`tools/multicast_bench.py`). Both read the same files, on a machine that ran nothing else.
[The race](spark-race.md) has the conditions.

| Engine | Runs | Median | Worst | Bytes on all segments |
|---|---|---|---|---|
| Spark 4.3.0, default | 1 | 266 s | | 14.9 GB |
| Spark, tuned | 3 | 116 s | 119 s | 1.63 GB |
| **xorcast** | 3 | **4.9 s** | 5.2 s | 0.29 GB |

Our worst run is 21 times faster than Spark's best here, of 110 s, and 17 times faster than its best on another machine, of 87 s.

## TeraSort

`terasort -r R` sorts 1.2 GB on 16 boxes and one segment of 100 Mbit/s. It is timed as the papers do, from placed input to
sorted parts on the reducers. These are the figures of 0.3.0, on a machine that ran nothing else.

| r | Runs | Median | Worst | Median against r=1 | Target | With the output's copies | And with placing the input |
|---|---|---|---|---|---|---|---|
| 1 | 3 | 97.5 s | 97.5 s | | | | |
| 3 | 3 | 29.3 s | 29.3 s | 3.3 | 3.1 | 116 s | 202 s |
| 5 | 3 | 16.8 s | 16.9 s | 5.8 | 6: **missed** | 104 s | 189 s |
| 8 | 3 | 9.9 s | 10.9 s | 9.9 | 10: **missed** | 97 s | 182 s |

0.4.0 and 0.3.0 ran in turn on 8 cores, where the map takes longer, three times each. They do not differ by more than their runs do.

| r | 0.4.0: median, worst | 0.3.0: median, worst |
|---|---|---|
| 3 | 31.5 s, 31.6 s | 31.4 s, 31.5 s |
| 5 | 18.3 s, 18.6 s | 18.4 s, 19.8 s |
| 8 | 17.3 s, 18.2 s | 17.3 s, 17.4 s |

Both misses in the first table come from 1.4 to 2.5 s of map before the first packet, while the air is idle. [Sorting](sorting.md) has the details.

## Where the gain comes from

| Step | Effect |
|---|---|
| Compression | 58.3 bytes a row become 2.39: 24 times fewer |
| Locality | 9.7% of the bytes cross segments, against 93% without it |
| Coding | Inside a segment of the quarter grid and without faults, 4.4 times less airtime than `-r 1` |

With faults, `-r 1` loses more than that, because it must rebuild each lost box's chunks from shards. Replication has its
own airtime: one broadcast of the input, 16 s a window on the busiest segment, whatever r is. The promise to survive s
faults needs that broadcast anyway.

## Replication

![Load in a cell against r, measured and in theory](../docs/reference/load.png)

That is one segment of 25 boxes. A larger r loses where streams get too short to match in length (all subsets from r=4),
and where the map's CPU outgrows the airtime that it saves. Each further r takes 15 MB more of a box's memory, or of its flash once that is full, which is what
stops the main job at 5. [Choosing r](choosing-r.md) has the time, airtime, CPU and flash of every design, and
[Latency and load](latency-and-load.md) the cost of starting with fewer boxes.
