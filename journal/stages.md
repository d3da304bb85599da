# Cutting a query into stages

## The problem

Airtime is the scarce thing, and only the first shuffle of a job can be coded, because only stored input has r copies.
Its map is also paid r times. So a plan should shuffle once, and should not decode rows in order to do it.

## Where to cut

DataFusion marks exchanges in its physical plan, one for each operator whose key differs from the last. The main job has
three keys: (feeder, meter, ts), (feeder, ts) and (feeder, minute). We cut the optimized *logical* plan ourselves
instead (`crates/query/src/cut`). An open stage remembers which columns still hold a shuffled row's values. When the next
operator's key is a function of the stage's key, the stage takes the coarser key and no shuffle is added. A cut of the
physical plan was not built.

All figures below are from one segment of 12 boxes at r=3, with 30.6 million rows, as the emulator's bytes for the
whole job. The losing plans were forced by writing a key as `feeder_id || ''`, which the planner does not see through.
The machine was busy, so the seconds are rough.

| Main job | Airtime | Seconds |
|---|---|---|
| One shuffle, by (feeder, minute) | 19.8 MB | 1.5 |
| A second shuffle before the GROUP BY | 193.8 MB | 9.2 |

The second shuffle costs nine times the first. Its rows are stored as an intermediate result, and then sent without XOR.

DataFusion writes `DISTINCT ON` as `first_value` of every column, those of its key included. The planner lost track of the
key there, so the main job spelled that way took the second shuffle. It now knows that such a column is the key, and the
reduces of such a query went from 144 to 25 ns a row.

At first we did not coarsen to what two keys merely have in common, since the planner has no statistics to tell a good shared key
from one with 15 values. It now [bets on it, and the run checks](shared-keys.md).

## Combine, or code the rows

| GROUP BY | Coded rows | Combined, at d90a853 | Combined, with the fallback |
|---|---|---|---|
| feeder, minute (`feeder_totals.sql`) | 18.7 MB | 0.59 MB | 0.55 MB |
| feeder, ts | 8.7 MB | 4.9 MB | 3.1 MB |
| meter, ts (a row for each group) | 9.7 MB | 368.6 MB, 22.5 s | 35.1 MB, 15.6 s |

The coded rows of the first line were forced by adding a median, so they carry one more column.

Whether a stage combines must be said before any row is seen, since a combining stage maps each batch once and has no
XOR. The first rule was only a guess from types: a text column with a raw timestamp is shuffled as rows. That guess is
wrong for (feeder, ts), where it costs 2.8 times the bytes. It is kept because the opposite mistake cost 38 times.

That opposite mistake was still open to any key the guess does not recognise, such as `date_trunc('second', ts)`. So a
map now counts its groups, and sends the batch's stored runs instead when it has more than 60 groups for 100 rows. The
threshold is high because states shrink again when a box merges its batches. The worst case is now the uncoded rows.
It is still slow, because the reducer aggregates those rows twice.

## Merging states once

`examples/feeder_totals.sql` sends almost nothing, yet spent 2.4 s in the reduce on 400 boxes. A box merges the states of its
batches before it sends them, and it planned and ran that merge for each task that asked: 400 times on each of 400 boxes. Now
the first request merges all tokens, and the others cut their streams from the result. The map also widened each decimal to 128
bits before it summed them, which was an eighth of the job's CPU in a profile.

| CPU s of the job, on a busy machine | Release 0.3.0 | Now |
|---|---|---|
| 2 x 8 boxes, 82 million rows | 7.2, 8.0 | 6.7, 7.5 |
| 3 x 25 boxes, 41 million rows | 16.8 | 9.7, at worst 10.6 |

The saving of the merge grows with the square of the boxes. The two changes were not timed apart, and the full grid was not run.
Decoding is about a fifth of what remains. A batch of 130 kB has nearly a group for each run, so much of the rest goes on states
that are coded only to be merged. Mapping a box's whole share in one call would avoid them.

## Thousands of keys

Each minute of a key is a token. A cell lists only tokens with a 32,768th of its bytes, and the coordinator places only 256 for each
reducer, so with thousands of keys most had no home segment. Where either limit bites, the light tokens of one block of 32 are now
counted together, since the minutes of a key share a block. The main job on 2 x 8 boxes, with about 4,000 feeders and 27 million rows:

| Two runs each | Across segments | Airtime |
|---|---|---|
| Release 0.3.0 | 32.6 MB | 90, 100 MB |
| By blocks | 4.3, 4.9 MB | 38, 42 MB |

Past 256 keys for each reducer, the lightest still lose their home.

## Filters

The first version guessed from the predicate: `IS NOT NULL` and `<>` went to the reducer, and all else ran in the map.
For `WHERE kw > 0.01` before a median, that map decoded and re-encoded nearly every row. The map now tries the filter on
one chunk in twelve, and passes the batch through if 80% of those rows survive. The choice depends only on the chunks, so
all holders make the same one.

| ns a row, 3.1 million rows | Map | Streams | Reduce |
|---|---|---|---|
| Filter in the map, at 2affa48 | 114 | 40 | 48 |
| Passed through | 27 | 1 | 13 |

The codec and the operators also changed between those two builds.

## Plans that depend on sizes

Whether a result is broadcast, finished on one box or shuffled again depends on its size, but a worker is told only a
stage's id. Sending a serialized plan would have needed a wire format for our own functions. The id instead holds the
stage's number in its low byte, and in its high byte the answers to the first eight questions about size. Any box repeats
the cut from those. A ninth question is answered "large", which is always safe.

## Sorting

A sort was the slowest kind of query, at about 2,200 ns a row against DuckDB's 1,000. Four things changed after 2affa48:

- The sample decodes one chunk in eight. Its map fell from 163 to 48 ns a row on TeraSort, and from 55 to 7 on readings.
- Ties are broken by every output column, so a token first depended on the whole row. The sample now records how many
  columns its splitters need, and only those are read. The map of a sort of readings fell from 644 to 453 ns a row.
- A task that fits in memory is sorted one column at a time: 1,045 to 844 ns a row for the reduce, printing included.
- The reference run sizes its batches by its memory. Sorting 31 million rows within 512 MiB had peaked at 1,405 MiB, and
  now peaks at 508 MiB.

We expected the second change to help TeraSort most, and it did not show there: 662 ns a row before and 704 after. Two
fifths of that profile was the kernel clearing pages. User time for the whole run of 6 million records fell from 14.9 to
12.5 s. The sort of readings is still twice DuckDB's cost, because rows in the order of a measurement form no runs.

## Memory

With DataFusion's `FairSpillPool` (until 2affa48), a sort of 2 million rows failed in 128 MiB. The sort may fill the pool,
and its merge, which cannot spill, then asks for more. Our pool makes an operator spill at a third. A median of the whole
table failed for another reason: with no groups, DataFusion adds up an accumulator's growth and never subtracts what it
spills. The pool does not count that operator.

## Work that did not spill or spread

These were found with the [web log](memory-budget.md#queries-over-a-web-log) and 30 million readings, on four boxes.
"Before" is 0.2.0. Seconds are of CPU on all boxes unless they say otherwise, from one run on a busy machine.

| Query | Before | Change (38c0108) | After |
|---|---|---|---|
| `array_agg` or `string_agg` by user, one of whom has 1.3 million rows | No result in 40 s, by when 220 to 270 s | DataFusion sorts, and then keeps every sort key as a boxed value. Ours packs a row as comparable bytes, and keeps those as a percentile keeps its values | 31 to 34 s |
| `first_value` beside `count`, by country | 113 MB on the air | The least packed row is a state that combines | Under 1 MB |
| A full join with millions of NULL keys on both sides | No result in 40 s | That slice of the task sorts and merges | Ends, in 449 MiB |
| `ntile` with no key | 1,208 MiB | A row number and a count | 380 MiB |
| A running sum with no key | 25 s on one core | Slabs | 2.6 s of wall time, 28 of CPU |
| The first three ranks of each country | 22 s | Thinned in the map, with their ties | 4 s |

DataFusion's merge join spills a heavy key, but a full join reads its unmatched rows back all at once: 1,095 MiB. So the
right rows with a NULL key go around it.

Slabs are a fixed function of the first sort key, so they need no sample, and tied rows always share one. They do
nothing for a key whose values nearly all agree in their first 12 bits, and they cost CPU where the key cuts runs apart:
ranking readings by voltage took 28 s against 15, though 7 s of wall time against 15. Sampled splitters would mend the first,
and were not built. A running sum of floats is left on one task, because adding a slab's total would round twice.

A column that a result keeps for many rows on end now goes in the head. Before, de-duplicating by meter and then taking each
feeder's median stored flat rows, and the second map hashed 30 million keys: 20 s against 6.

Selective filters and top-k were left as they are. On readings, half of such a map or more is Rice decoding, which no plan avoids:
bodies have no column lengths and no bounds. Bounds in each chunk would change the stored format, and would skip little, as a
chunk is a fair sample of the meters.

## The reference run

It drives the same stages on threads, so it is as fast as the cluster's own code and spills in the same way. It is
therefore no independent check of the cut. Two others are: DuckDB's answers in `tests/sql`, and random queries that are
run both in stages and, over the same rows written as constants, with no stage at all.

On 32 busy AMD EPYC cores it did the main job on 505 million rows (30 GB of CSV) in 39 s and 222 CPU-seconds, at commit 2546dfb or
earlier. Two thirds of those went on reading the files.

## Speed by kind of query

CPU nanoseconds for each input row in the reference run of 0.4.0 or earlier, without reading the files. DuckDB 2.0.1 has the table in
memory, and xorcast decodes it from 2.4 bytes a row. One run each on 32 AMD EPYC cores that other work kept busy, by
`tests/sql/time_kinds.py`, which has the queries.

| Kind | 3.6 million rows | 27 million rows | DuckDB, 27 million |
|---|---|---|---|
| Totals of the table | 39 | 26 | 3 |
| A filter that keeps few rows | 55 | 35 | 2 |
| Top 100 | 52 | 32 | 11 |
| Sums by feeder and minute | 63 | 38 | 34 |
| Sums by feeder and second | 69 | 44 | 53 |
| Arithmetic in aggregates | 88 | 55 | 48 |
| `count(DISTINCT ...)` | 39 | 20 | 53 |
| Median by feeder | 55 | 33 | 52 |
| Median of the table | 108 | 51 | 25 |
| `lag` | 110 | 67 | 713 |
| Running sum | 121 | 105 | 787 |
| De-duplicate by meter, then median by feeder | 411 | 301 | 722 |
| `SELECT DISTINCT *` | 463 | 504 | 281 |
| Join with a lookup table | 132 | 69 | 60 |
| Self-join | 267 | 296 | 367 |
| `NOT IN` | 61 | 39 | 43 |
| Scalar subquery | 55 | 36 | 26 |
| Sort and print every row | 1,067 | 1,258 | 671 |

Limited to 512 MiB, the reference run peaks at 319 MiB for the main job on 27 million rows, and at 394 MiB to sort them.
