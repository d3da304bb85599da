# Results as tables

Users wanted an hourly roll-up and "the same time last week", long after the readings have expired. Outputs are kept for ever,
but as CSV or Parquet files, and the engine reads chunks.

| Option | Outcome |
|---|---|
| Store each result a second time, as a file of a hidden table | Queries would be as quick as on readings. But every revision costs airtime and flash for ever, read or not, and there is a time in which the table and the result differ |
| Map the output's own objects | Their frames are not cut between rows, and Parquet cannot be read in pieces |
| Pin the jobs, and turn their outputs into scratch objects for each job that reads them | Chosen. Nothing new is stored, and a pin is a few bytes a result. Each query pays for the parsing |

The reader of users' files would have given wrong answers here. It drops rows that are all empty or that repeat the header, and
reads `="007"` as `007`. Outputs have a strict reader of their own.

## Time

A day of results: 96 outputs of 36,000 rows, 305 MB of CSV and 99 MB stored. The query reads three of 11 columns, on 2 x 8 boxes.
The machine had a load of 130 to 340 from other work, which moved the times more than the changes did.

| | Seconds | The leader's segment carries, calculated |
|---|---|---|
| The leader fetches and parses all | 10.6 to 14.7 (6 runs) | 99 MB in, and about as much out |
| A box that holds an output parses it | 8.3 to 17.6 (6 runs) | About 85 MB |
| And only the columns that are read are stored, on each segment in turn | 3.2 at best, 9.9 at the median, 24 at worst (13 runs) | About 15 MB |

I had expected the second step to halve the time. But five of an output's six copies lay on the leader's segment, so its broadcasts
still shared one channel. What is left is about 12 CPU-seconds a query.

### On a quiet machine

`tools/query_bench.py`, on 8 cores. The first and last rows are medians of nine through the command line, and the second has two runs.

| Seconds | One feeder's day | Every feeder's day |
|---|---|---|
| As above | 2.0 | 1.9 |
| Unread columns are not copied, and a filter is applied as the result is parsed | 0.8 to 0.9 | 1.7 to 1.8 |
| And a few rows go to the leader, which stores them together; six groups at once on a segment, not three | 0.53 | 1.46 |

The machine had bad spells, in which the same query took up to twice as long. Only tests that cannot fail, and that stand straight above the table, are applied.
A row stays if any use of the table may want it. Tests of `window_start` alone are tried before a result is fetched, so today beside last week reads two
results and not 673. The recipe for last week takes its bounds from a subquery, and still reads all 169.

I had expected the parser to be the cost of the second row. It was a fifth: each result's 15 rows were an object, with a file on eight boxes.

Every feeder's day now costs 21 MB on each segment, which is 0.85 s of air, and the job behind it only 0.16 s. The rows are stored so as to survive s faults, though they
could be made again. The next step is to map a result on the box that parses it, and to store only the sums. That is not built.

## Rules that close off loops

A schedule reads only schedules that were made before it. Looking for cycles in the present SQL is not enough, because a window
keeps its first SQL. A schedule that reads results does not hold the grid at its close, since it would suspend the job that it waits for.
