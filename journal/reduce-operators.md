# The reduce works on runs

**Chosen:** order the codec's runs by their heads so that every operator's partitions lie together, then pull rows
through all operators 8,192 at a time. The figures are [below](#speed).

## The problem

The busiest segment has 0.5 µs of CPU a row for all maps, the reduce and the network. The main job's reduce on
DataFusion's own operators took 5,300 and 6,500 ns a row in two runs. Its plan sorts all rows twice, with text in the
keys, and its de-duplication has a partition for nearly every row.

But the rows arrive almost sorted. A run is one meter's minute, in order of time, and its meter, feeder and minute can
be read without decoding it.

All times here are CPU time from `examples/stages.rs` in the query crate. The machine was shared with builds, and one
program varied twofold, so they are the best of several runs unless a range is given.

## The design

- A column that is constant in each run is numbered once for the task. So is any expression over such columns, which
  DataFusion evaluates once for each distinct input.
- `date_trunc('minute', ts)` is such an expression, but no code knows about units or time zones. A monotone function of
  the time is evaluated at both ends of each minute in the task, and is constant in runs if the two agree.
- Each operator's key splits the runs into classes. An operator can start afresh only where those before it do, so its
  classes are joined with theirs. That nests them for any chain of operators, and one counting sort for each orders the
  runs for all. For the main job, de-duplication sees a few meters at a time and the aggregate one feeder's minute.
- Integers, decimals and times are 64-bit integers throughout. De-duplication merges a meter's runs by time, and compares
  other columns only for rows that meet.
- The aggregates are DataFusion accumulators, the same ones that it uses itself, so there is one `sum` to get right.

This first version (c270d20) took 71 ns a row on 22.6 million rows in 4 MB tasks. Special kernels for each aggregate
were the alternative, and were not built, because the shared ones already met the budget of 80.

## The coincident peak: two passes or one

`max(sum(kw) OVER (PARTITION BY feeder, ts))` needs each second's total before any row can go on. The first version
kept the rows, or decoded a large key twice. The largest keys are the tasks that everyone waits for.

But `max` needs only to know which partitions a group has met. So rows now go on at once with their partition's number,
and the totals are looked up last (906841a). The two passes remain for other uses of a window's result.

| One key of 2.9 million rows | ns a row |
|---|---|
| Two passes, c270d20 | 80 |
| Two passes, d24f2c2, forced by asking for the mean of the totals | 74 |
| One pass, d24f2c2 | 47 |

The same change selects percentiles from between two sampled bounds, counts distinct meters by number and not by name,
and touches a frame's runs before decoding them, so that their cache misses overlap. They were not timed one by one.
With the one pass and the smaller index below, they took the 22.6 million rows from 71 to 56 ns. The profile is now flat:
the codec's decoding is the largest part, and no function of an operator has over 5%.

## A key that does not fit

Rows are never held, but the list of runs is. Late and corrected readings make runs short, so that list is the limit.

The first version gave whatever did not fit to DataFusion, whose windows do not spill. Now the first operator runs by
itself, on rows dealt into compressed sections by its own key, which for de-duplication is far finer than the task's.
The operators after it hold only their groups, and stream over its result (86c95bc). That encodes every row twice, so it
is slow, and the list was made smaller to put it off: constants share one array, and names are dropped once numbered.

One key, 128 MiB of working memory, the streams on disk and so counted too. Single runs, with a counting allocator.

| Rows | Peak, MB | ns a row | |
|---|---|---|---|
| 2.9 million | 35 | 76 | |
| 9.3 million | 70 | 67 | 92 MB before percentiles were counted earlier (8d659c9) |
| 16.0 million | 114 | 74 | |
| 22.6 million | 47 | 610 | in sections; 91 ns when the streams are in memory and it stays on runs |

## Wrong guesses

- A date part that is the same at both ends of a minute is not always constant in it. The second of a 20-second bin that
  starts at :10 is 50 at both ends, and 10 and 30 between. A part now counts only when it reads the time itself.
- The random test failed on `x <> 0 AND 1 / x = 1` with a division by zero. DataFusion evaluates the right side of AND
  for all rows or only for some, by how many pass the left, so the error depended on the size of the batch. Our filter
  applies one test at a time.
- Functions such as `last_value` that see the order among tied rows can inherit it from the window below in DataFusion.
  These operators sort each window afresh and keep no order, so the planner leaves such plans to DataFusion.

## What was missed

Combining in the map was meant to take 20 ns a row, and takes 47, against 114 on DataFusion. Decoding is about half of
that, so the target cannot be met without a faster codec. Widening decimals for the planner's wrappers of the
aggregates, and narrowing them again, is 6%.

## The fast operator was not running

A profile of a real cluster showed a sorted window and a growing hash table in the main job, which should have neither.
To match DuckDB, `row_number()` had been given a signed type (2affa48), which wraps it in a cast, and the rule for
`row_number() = 1` did not see through that. Every test passed, because the slow way gives the same answer, and the
operators' own tests plan their SQL without that cast. So the first full-grid figures were all taken on the slow way.

The rule now knows the cast (b66a343). `explain` names the operators that run, and the recorded plans hold those names, so
that the next such loss fails a test. On one core, with the change below, the reduce went from 92 to 54 ns a row.

## Thousands of short frames

The same profile had 5.2 of the reduce's 47 CPU-seconds in `Runs::decode` itself, outside all decoding of numbers. A task's
streams are thousands of frames of about 30 runs, visited in the order of keys, and each frame has a layout and lanes of
its own: a dozen cache misses for a run. Short frames of one
layout are now copied together first (df3401d). That function went from 11% of the reduce to 5%, the first on four
segments and the second on one. A task that is large beside its memory is not copied.

## Speed

CPU nanoseconds for each row of the table with 0.4.0 or earlier, decoding included, on one core of an AMD EPYC whose cores were all busy. The
best of five runs over 2.2 million rows, to within 2 ns; the worst took up to 1.5 times as long. DataFusion's figures are
from one run, with the same aggregate functions and the same output.

| Query | Map | Reduce | Both, on DataFusion's operators |
|---|---|---|---|
| The main job | 4 | 54 | 4,418 |
| De-duplicate, then group by feeder and minute | 13 | 23 | 2,874 |
| De-duplicate, then each meter's sum, median and deviation | 11 | 50 | 2,923 |
| `lag` over each meter | 10 | 34 | 516 |
| Each meter's moving 30-second mean | 10 | 59 | 1,799 |
| Percentiles and distinct meters in 5-minute buckets | 18 | 25 | 147 |
| Each meter's latest reading | 36 | 5 | 817 |
| Feeder totals | 38 | 2 | 65 |
| The 100 largest readings | 27 | 0 | 59 |
| Totals of the rows that pass a test of two measurements | 18 | 0 | 23 |
| Totals of one meter | 4 | 0 | 22 |

A map that passes runs through costs more if it drops columns, as it must read each body to find them.

To time a query of your own:

    cargo run --release --example stages -- SCHEMA.sql QUERY.sql -- DIR/*/*.csv
