# The race against Spark

## The problem

Our cold time on 4 x 4 boxes came from our own emulator, and Spark's from segments that the kernel caps. An emulator that
undercharged, or a multicast driver slower than the emulated one, would have flattered us.

## What was run

Both ran the main job on the same files: 8e7 rows from a seed that nothing was tuned on. Both had 4 x 4 network namespaces,
with one token bucket of 200 Mbit/s for each segment, on one machine of 32 AMD EPYC cores. Every answer agreed with DuckDB's.

| | Spark 4.3.0 | xorcast e83e444 |
|---|---|---|
| A host | One executor with one core for tasks, not pinned, and 3 GB | One box, pinned to one core, with 512 MiB |
| Input | Any executor reads any file for free. Nothing is replicated | Each box parses its own files, and multicasts and fsyncs them for s = 2 |
| Clock | The query, on executors warmed by a smaller run | From handing over the files, on a new cluster, until the client has the output |
| Tuning | Sorts before a single shuffle, and compresses it with zstd | None. It starts at all subsets, r=2 |

| Engine | Seconds | Bytes on all segments | Machine's load average |
|---|---|---|---|
| Spark, default | 283.0 | 14.9 GB | 59 to 282 |
| Spark, tuned | 86.9, 106.2, 109.4 | 1.63 to 1.65 GB | 35 to 102 |
| **xorcast, UDP multicast** | **5.65, 4.86, 4.77** | 0.284 GB | 24, at raised priority |
| The same, on segments that `tools/multicast_bench.py` caps itself | 5.12, 4.92, 5.10 | 0.284 GB | 24, at raised priority |
| xorcast, emulated (`--preset small-cold`) | 4.79, 4.66, 4.72 | | The same |

## What it showed

Our median is 22 times faster than tuned Spark's, and our worst run 15 times faster than its best. The real driver is
within 10% of the emulator at the median.

Spark ran on a busier machine than we did, and its two slower runs probably show it. Figures for the same job that were
supplied with the workload, 278 s and 95 to 101 s, are close to these, so the load does not decide the race.
The busiest segment of default Spark needs 152 s of airtime. Tuned Spark needs only 18 s of it, so most of its
time is probably CPU. Three quarters of our time is parsing, broadcasting and storing the input.

One trial of the script, on the code of 2546dfb, ran at normal priority beside a Spark run, at a load of about 90. It took
13.6 s. A box that is pinned to a busy core has nowhere to go, so the script wants a quiet machine.

## Again, on a quiet machine

The race was repeated at 7cfdc30 with another new seed, one engine at a time. Tuned Spark took 110.1, 116.4 and 119.2 s, and default
Spark 265.6 s. xorcast took 4.76, 4.89 and 5.16 s. Tuned Spark was no faster for the quiet, so the guess that load had slowed it is not borne out.
