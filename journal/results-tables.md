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
still shared one channel. What is left is about 12 CPU-seconds a query. These times should be taken again on a quiet machine.

Not built: skipping results by the bounds on `window_start`. A lookback reads all its windows, so the recipe for last week reads
169 small hourly results and not 676 large ones.

## Rules that close off loops

A schedule reads only schedules that were made before it. Looking for cycles in the present SQL is not enough, because a window
keeps its first SQL. A schedule that reads results does not hold the grid at its close, since it would suspend the job that it waits for.
