# Charging for processors in the simulator

**Problem.** 2,000 real boxes collapsed under a moment's overload, and the simulator could not show it: its processors were infinitely fast, and its files had a few kilobytes.

**Chosen:** `xorcast-sim main-job`. Each box has a set share of a core, work says what it would have cost, and an engine of runs gives files their real sizes. Other kinds of run are charged nothing.

## The model

| Option | Verdict |
|---|---|
| Charge the real time that each task took | A seed would not replay |
| A runtime for each box, stopped while it is busy | Exact, but tokio does not say when a runtime's next timer is due. Not built |
| The toy engine with real numbers of rows | 8e9 rows to map on 80 x 25, by calculation. A run with filler stands for a feeder's minute instead |
| A lock for each pool, held by the caller | It hung: a caller that is not polled kept the lock. Each piece of work is now a task |
| Strict priorities, and 30 µs for each poll | At 0.04 of a core no file got in. Timers fire on time however busy a box is, so the leader's backlog grew without end |
| **Linux's weights by niceness, and waking costs only a box that was idle** | Chosen |

| Cost | From |
|---|---|
| A frame: 3 µs, and 2 ns a byte. Storing: 5 ns a byte | The link's thread, packs and shards in [the CPU at the close](cpu-at-the-close.md) |
| A row: 15 ns to map, 50 to stream and 250 to reduce. 1.75 µs to print one | [Sparse rows](sparse-rows.md), and the leader's last step |
| A row: 1 µs to parse, and 60 ns for the roster. A plan: 5 ms. Control: 30 ns a byte. A poll: 10 µs, and 60 to wake | Guesses, checked only by the sums below |

| | Real boxes | Simulated |
|---|---|---|
| 2 x 25 at the true pace, with cores to spare: CPU-seconds of work; while idle | 127; 391 | 155; 147 |
| The busiest segment's air; what XOR gains | 50 s; 1.97 | 52 s; 1.87 |
| 4 x 25 with 12 faults and the leader struck; that on field links | 3.6; 8.2 s | 2.5; 6.6 s, with 6 files and a third of a core |

Idle time is too cheap by 0.5% of a core for each box. A real leader also borrows its idle neighbours' cores, and a simulated one cannot. So a small share is harder on it than the same mean is on one machine.

## The collapse

One run of each, with seed 0 and no fault. *Before* has the rules of 0.7.0. *After* has one rule for the lead, a lane for consensus, first jobs that are not cancelled, and later surveys. They were not measured apart. Every result was right.

| Grid | Files, and their gap | Cores | Changes of leader | Jobs | Final result | Reduced again |
|---|---|---|---|---|---|---|
| 1 x 25 | 6, 4 s | 0.08 | 4 → 0 | 1 → 1 | 2.9 → 3.0 s | 1.5 → 0 MB |
| 3 x 8, with two stalls of the leader | 6, 3 s | 0.33 | 2 → 0 | 1 → 1 | 2.3 → 3.0 s | 3.0 → 3.0 MB |
| 3 x 8 | 8, 3 s | 0.05 | 4 → 0 | 4 → 1 | 19.4 → 4.5 s | 6.5 → 0 MB |
| 3 x 8 | 8, 3 s | 0.03 | 4 → 0 | 24 → 11 | 156 → 91 s | 18.5 → 5.0 MB |
| 2 x 25 | 6, 3 s | 0.05 | 4 → 0 | 7 → 10 | none in 60 → 46 s | 7.2 → 20.2 MB |
| 6 x 25 | 8, 4 s | 0.08 | 4 → 1 | 2 → 2 | 13.6 → 15.3 s | 21.6 → 93.8 MB |

On 80 x 25, with 6 files 8 s apart and 0.16 of a core, the leader changed 11 times before the fixes. The first job was pinned 24 s after the close, a second at 36 s, and neither had given a result when the run was stopped, after 32 minutes.
The run with the fixes was stopped after 13 minutes, before any job. It still had its first leader, where the other had lost four at the first files.

3 x 8 is the smallest grid that was tried, and `crates/sim/tests/main_job.rs` keeps its three rows. A backlog still brings a revision for each few files, and 6 x 25 got worse: its lead moved during the first job.

## Speed

The aim was a minute or two for a window of 80 x 25. At first that took about 16 s for each simulated second, in up to 40 GB, and no run was finished.
The profile is flat, and mostly misses of the cache: each frame wakes 24 boxes.

All times below are from a machine with more tasks than cores, one run each.

| Change | By itself |
|---|---|
| Huge pages in glibc | 8 x 25: 17 to 15 s |
| mimalloc, and boxes share the rows that they all map | 20 x 25 with 3 files: 88 to 70 CPU-seconds. Not measured apart |
| A thread for each few segments, which swap frames every millisecond | The same on four threads: 70 to 44 s. Each thread waited 4 s in 20 for a core, and the others waited for it |
| Only a box that needs the founders ranks the grid. Every box did, every 2 s | About 8% of the profile of 80 x 25. It was the product's, and grew with the pairs of boxes |
| Waking a box only every few frames | Not built: late claims would change how the air is shared |

With the first three, 80 x 25 with 3 files, 60 faults and the leader struck took 288 s on five threads, 550 CPU-seconds and 17 GB. So the aim is still missed, and 15 files do not fit in 32 GB: each adds over 1 GB of packs and copies.

What else grew faster than the boxes was the product's chatter. These are from the close to the result, before the rounds and the soundings were replaced:

| | 20 x 25 | 80 x 25 |
|---|---|---|
| The result | 4.5 s | 9.1 s |
| Control on the busiest segment | 0.9 s | 3.2 s |
| Pings, on all segments | 2.7 MB | 54.6 MB |
| Proposals on their way to the voters | 8.8 MB | 44.1 MB |
| Soundings | None | 37.1 MB |

To count by service, the simulated network opens each frame with the cluster's key. A tag on each datagram would have been a field that no real box needs.

## Replay

Query IDs came from the system's random numbers. They now follow from a secret that a box is started with. `crates/sim/tests/replay.rs` runs seven kinds of run twice, and compares a digest of every frame and its time.
It found no other source, and nor did a search for real clocks and hash orders.
