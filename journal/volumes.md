# Years of results

An independent tester (a model) found that 14 days of one feeder took 83 times as long as in DuckDB, and a backfill of 120 days 17 minutes. By calculation, results
filled the leader's flash within months, and five years of jobs took over 900 MB of each voter.

## The format

| Option | Outcome |
|---|---|
| Parquet by day, beside the original bytes | Twice the flash. The originals could never go, since a later writer may print a number otherwise |
| Typed rows, printed again by the release's CSV writer | The same objection, and the store would need the engine |
| The text's cells, each stored as an integer only if the store's own printer gives the same text | Chosen. It is exact for any bytes, needs no types, and runs in the simulator. A query prints the wanted cells and hands them to the reader that jobs use, so both give the same rows |

## The size of a volume

Sorting by key makes one key cheap and one job dear: its bytes need the whole volume. The plan was days and months. A month of the large grid is 8 GB, which is an hour
of a 20 Mbit/s segment for one job's bytes, and far more than a box can sort. So volumes go by size, which is what a box can hold as text, and what one object takes.
The price is that one key's year meets hundreds of volumes of small results, and thousands of the main job's. Tiles of a few keys over a month would mend that, at the cost of a second copy. They were not built.

Blocks have about 48 kB of text. A fetch also needs the object's manifest, at 19 bytes a block, so shorter ones would make a first read dearer. Boxes keep manifests and indexes.

A roll-up reads a few results whole, and would have fetched a volume for each of its windows. Such reads go through the box's cache of unpacked neighbours instead.

## Which volume has a job

The window says so, for each revision, and a volume is listed while any window names it. So one rule serves a new volume, a merge, expiry and a forced recovery in any order: the later volume counts.
A revision may list parts of the last one's objects as its own, and sweeps free what was once listed without asking again. So a window that is running keeps its loose outputs.

## The voters' memory

Staleness is worked out from old jobs' pins, inside the state machine, so they cannot be fetched from a volume. They stay, without their parts, in compressed blocks of up to 96, and so do windows, IDs and the feed.

## Small queries

The leader works out the pin that a job would get, on a clone, and the box runs the job's own plan with each stage as one task. Any error or excess leaves the query to a job, so messages are the job's too.

`missing_share` had to be reproducible, but the API judges a result by whichever results are before it now. So the commit fixes which those are, and a reader counts their keys. To store the numbers instead
would have put the parsing of five outputs before each commit.

## Backfills

A small window's job is all fixed cost: two entries, a witness on every box, and s + 1 copies with a file each. Hundreds of running jobs at once would have kept those costs, and
made admission slow. Instead a box runs a batch before the log knows of it, and one entry submits and commits those jobs whose pins are still the same. A crash leaves nothing to clean up.
One plan serves a whole batch if it can be made without a window.

## Following

The follower asks for a window's present rows by SQL, and not for the job that the feed names. So it needs no reader of its own, and any order or repeat of changes ends in the same copy.

## Figures

`tools/history_bench.py` checks every answer against DuckDB. These are from a machine that was busy with other work, on 2 x 8 boxes.

| Measure | Here | DuckDB |
|---|---|---|
| Backfill of 120 days, 11.5 million rows, two runs | 22.8 and 33.5 s | 0.16 and 0.61 s |
| One feeder's 14 days of 36, by psql, with over 100 runnable threads on 32 cores | 144 ms, worst 290 | 31 ms, worst 51 |

That query cost the box about 29 ms of CPU, and the leader 22. Most of the leader's was outside the work on the pin. The likely cause is that each of a query's reads of the catalog is confirmed with all voters.

28 outputs in the main job's shape, each of 36,000 rows, took 14.5 MB in volumes, or 0.52 MB a window. They were made by scaling 24 feeders of a real output, with noise. By calculation, a year is 34 GB once it is
coded over 30 boxes, of which any 16 will do. That is 85 MB for each of 400 boxes on average. The fullest box was not measured.
