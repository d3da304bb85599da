# Joining with a large lookup table

## The problem

At most utilities a reading names only its meter, and a table of all meters gives the feeder. Release 0.3.0 copied a side to
every box only up to 1 MiB. Past that it shuffled both sides by meter, stored the joined window, and shuffled it again without
XOR. Both reduces fell to DataFusion, and a schedule could prepare nothing for the second stage.

## The roofline

The table has 2.2 million rows of 30 random bits and 11 bits of feeder. It is stored in 8.4 MB.

| Cost | Floor | Why |
|---|---|---|
| Airtime of a window | That of the plain job | A run's head has the meter, and gains a feeder. The streams are then the same |
| CPU of a window | Two cache misses a run, on each of r holders | A run has 60 rows, so 100 ns are under 2 ns a row |
| Memory | 7 bytes a row, 15 MB | Four for the meter, two for the feeder and one to find them |
| A new version, on a segment | 0.7 s at 200 Mbit/s | It enters once and is multicast once. If each box fetched it, 400 copies would leave one segment in 134 s |
| A new version, on the segment that stores it | 5.7 s with 16 segments | It leaves once for each other segment. Passing it from segment to segment would cut that, and was not built |

## Where the join goes

| Option | Verdict |
|---|---|
| Raise the 1 MiB | Not run. DataFusion builds its hash table anew for each batch of 130 kB, and the map decodes and codes every row |
| A function `feeder_of(meter)` | Not built. It cannot give two rows for a meter that is listed twice, and passing runs through would need a case of its own |
| **Widen the chunk** | The map first turns each chunk into one with the lookup's values in its heads. A run with no match is dropped, and one with two is repeated |

With the last, the planner sees a stored table that has more columns (`query/src/cut/lookup.rs`). Nothing after it knows of the
join: the sieve, passing runs through, the fast map and reduce, and standing state all work as they did. A further test of an
inner join is just a filter above that table. A chunk whose heads do not settle the key is joined row by row and cut again.

The join now comes before the readings' filter. So that an error in that filter still fails the job for a row that joins nothing,
such a join keeps all runs, marks the matched ones, and filters by the mark afterwards. At first the two tests were one `AND`.
A test caught that the fast map then skipped unmatched runs by their heads, and hid a division by zero.

The index (`codec/src/lookup`) is a hash table of packed records. Names use the codec's templates, and other text a dictionary
if it repeats. Records are sorted within their bucket, because XOR needs every holder to give the same bytes.

We expected one pass of prefetches over 2,048 keys to hide the misses. It did not: the search, its scan and the prefetch took 12% of
the job, probably because writing the chunks evicted the lines again. With 64 keys at a time they take 8%.

## Getting it to the boxes

A stage names a lookup by its objects, so the coordinator neither reads nor hashes it. Each object has a relay on each segment,
by rendezvous hashing, and the next box takes over if that one straggles (`job/src/worker/lookups.rs`). The engine keeps indexes by
their plan and the digests of their chunks. Planning a stage therefore hashes the chunks, which a standing stage does once, in its
first round.

## Results

2 x 8 boxes at r=3, 82 million rows, and the table above. Every output had the digest of the reference run. The 32 cores were
shared with a load of 50 to 500, which makes healthy boxes look late and inflates airtime, so times are left out.

| Main job, one-off | Airtime, load near 50 | Airtime, load near 500 | CPU s, load near 500 | Largest box, MiB |
|---|---|---|---|---|
| Feeder in the readings | 61.8 MB | 82 to 102 MB | 12.6 to 14.3 | 261 |
| Lookup, release 0.3.0 | | 670 MB | 608 | 355 |
| Lookup, first job of a version | 104 to 108 MB | 159 MB | 26.2 | 266 |
| **Lookup, later jobs** | **61.9 MB** | 93 to 104 MB | **18.8** | 279 |

That is 1.3 to 1.5 times the CPU of the plain job, far above the floor. A search takes about 300 ns on this machine, and the widened chunk
is written and read again, which copies its bodies. Handing the runs straight to the next step would save that.

As a schedule, `xorcast bench --clock standing --workload lookup --segments 2 --nodes-per-segment 4 -s 1 --rows 2e7`, two windows:

| | Feeder in the readings | Lookup |
|---|---|---|
| Results reused at the close | 88 | 88 |
| From the close: airtime on the busiest segment | 0.11 to 0.13 s | 0.10 to 0.11 s |
| From the close: CPU | 1.6 s | 1.5 s |
| Largest box | 199 MiB | 222 MiB |

The lookup's cost is made up for by the column that no longer has to be parsed.

On the quarter grid, on four machines with 12 faults, in turn. Each figure is the median of its windows.

| | Windows | From the close | CPU s from the close | CPU s in the window | Airtime after ingest |
|---|---|---|---|---|---|
| Feeder in the readings | 2 | 3.3 s | 60 | 824 | 5.7 s |
| Lookup | 2 | 5.4 s | 98 | 995 | 6.5 s |
| Feeder in the readings, with the later changes to the codec and the close | 3 | 2.4 s | 44 | 619 | 5.4 s |
| Lookup, likewise | 3 | 2.9 s | 54 | 802 | 6.1 s |

The join itself did not change between those, and the second row's slowness was not traced. The gap that is left is overhearing: each of a segment's 25 boxes joins all 140,000 runs of a minute, at 370 ns
each with warm caches. The box that parses a file could join it once, but the stored file would then depend on a version of the lookup. That was not built.
