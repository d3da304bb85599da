# Queries with small answers

**Chosen:** drop rows in the map wherever the answer cannot need them, and stop paying for XOR once they are dropped.

## The problem

The engine had been tuned on meter readings, with queries that shuffle every row. To see what else it would meet, sixteen
analyst's queries were written over a web log: 20 million events of eight columns, with a million users of whom a few
dominate, 1.7 million sessions, long URLs, eight countries and four status codes. A table of orders joins it. They ran on
2 x 4 boxes with s=1, at that size and at a tenth of it, and every answer was compared with DuckDB's. The generator and
the queries were not kept.

All answers were right. But two queries with an answer of a few rows sent the whole table, and took 20 and 40 s.

Other work kept the machine at three times its cores, so CPU times are good to a factor of about 1.5. Airtime is the
emulators' count.

| Query | Airtime at aecde75, MB | At 3310954 | CPU s at aecde75 | At 3310954 | DuckDB's |
|---|---|---|---|---|---|
| The three largest rows of each country | 214.7 | **0.14** | 45.9 | **5.0** | 17.4 |
| Each row's share of `sum(...) OVER ()`, first ten | 214.2 | **0.15** | 27.5 | 12.5 | 1.0 |
| Two percentiles of the whole table | 108.9 | **12.1** | 12.0 | 22.2 | 0.9 |
| A filter on two numbers | 0.18 | 0.18 | 10.6 | **4.5** | 0.07 |
| One user's rows | 0.10 | 0.09 | 8.0 | **3.5** | 0.04 |
| `LIKE`, counted by country | 0.07 | 0.13 | 7.4 | 4.0 | 0.4 |
| The 20 slowest rows | 0.18 | 0.26 | 11.3 | **3.9** | 0.04 |
| Sums by country and status | 0.11 | 0.12 | 8.0 | 3.8 | 0.8 |
| The 50 commonest URLs | 175 | 170 | 36 | 32 | 3.8 |
| Two distinct counts by country | 311 | 311 | 34 | 29 | 7.0 |
| A percentile by status | 50 | 50 | 11 | 13 | 0.7 |
| Sessions by their length | 98 | 110 | 36 | 18 | 2.0 |
| Gaps in each user's visits | 153 | 140 | 43 | 35 | 7.8 |
| Each user's latest row | 163 | 93 | 19 | 15 | 3.9 |
| Join with each user's spending | 69 | 71 | 28 | 26 | 1.6 |
| `NOT EXISTS` | 22 | 22 | 10 | 8 | 1.0 |

Nothing was aimed at the lower half. Its airtime varied between runs of one program, from 95 to 140 MB for the gaps. At a
tenth of the size, the first three went from 20.2, 21.4 and 10.9 MB to 0.04, 0.07 and 6.6.

## The first rows of a partition

`row_number() <= 3` is true of a row only if it is also true within the row's own batch, so a map may drop the others.
The same holds for a `LIMIT`, which is one partition. Once a partition has its three rows, the third is a bound, and most
rows fall to one comparison of integers before any text is looked at.

Whether this pays cannot be told from the SQL. Each meter's latest reading keeps one row in sixty, and dropping duplicates
by an event's ID keeps nearly all, which every holder would then encode anew. So a map tries one chunk in twelve, as it
does for a filter, and thins the batch only if half the rows go. A partition with a raw timestamp in its key is not even
tried, since the main job would pay for the trial five times over.

## Mapping once

A filter that keeps one row in ten thousand was run on all r holders, so that XOR could save airtime on next to nothing.
Guessing from the predicate was rejected: `WHERE rev = 0` looks as selective as `WHERE meter_id = 'M1'`, and a wrong guess
costs the whole coding gain. But the boxes already map one copy first and count its bytes. If those are under a sixteenth
of the input, the other copies are never mapped (e361042). The threshold is calculated, not measured: on the full grid
that much costs 0.7 s more airtime without XOR, and four more maps that decode their rows cost 1.8 s.

## Skipping runs

A test that reads only a run's head, or compares the time with a constant, now turns runs away undecoded. That made a
job's failure depend on the layout: in `9 // v > 1 AND meter_id = 'M1'`, another meter's zero is met only if meters happen
not to be in the head. So the planner puts tests that cannot fail first, and they guard all others.

A test of heads that keeps a third of the rows, such as "the last five minutes", was still a poor case: the survivors were
decoded and cut anew by every holder. Such runs are now taken out of the chunks first, and the rest pass through. For a
third of the feeders, the map went from 64 to 11 ns a row.

A test of a measurement still decodes every run as far as that column. Bounds for each run would cost about 4 bytes of
its 72 in every broadcast, for the sake of occasional queries, and were not built.

## Totals and percentiles of all rows

`sum(x) OVER ()` is now an aggregate whose one row goes to every box. A percentile with no key first counts each value,
which combines, and one task gets the counts. That costs more CPU in all, because each column is a pass of its own, but
no box gets every row. It is a loss for a column in which no value repeats.

Counting values was not extended to groups, nor `count(DISTINCT ...)` among other aggregates split into two stages. By
calculation both lose on readings: a key of feeder and value has no home segment, so nine tenths of its bytes would cross.

## A heavy key in a join

A task that does not fit is joined a few keys at a time, and DataFusion holds the side that it is told is smaller. Both
sides were given the size of all the task's streams, so the choice was blind. Each slice of keys now gives each side's own
decoded size.
