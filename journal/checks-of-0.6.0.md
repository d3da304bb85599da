# The checks of 0.6.0

All ran on 97ae2713 or shortly before, so before the last fixes.

## On three machines

One machine cannot drop a real kernel's unsynced writes, nor delay and reorder real datagrams between segments. **Does every acknowledged row, and every job's result, outlast those?** Three machines are the fewest that leave a majority when one fails.

Each had a segment of three boxes, with s = 3, and a client that wrote, ingested and submitted jobs under IDs that all three shared. Datagrams were delayed by 20 to 40 ms, with 10% reordered, 1% lost and 1% doubled.
Each machine lost power once, and then all did, twice. Of 2,896 acknowledged batches, the 2,834 that came before the last job were in every later job, once. 326 answers gave one result for each of 94 IDs.

## Two independent testers (models)

One recorded loads, `COPY`, `INSERT`, merges and streams on 3 x 4 boxes with s = 2, and judged them with DuckDB. Every promise held, through 15 strikes in one run, and through 7 in another with 68,200 files, of which the oldest were sealed.
So did `survive = 'segment'` through four wipes, and two restores each gave one point. A restore of the grid of 68,200 files had not ended after 200 s. `outages standing` on 4 x 4 boxes gave 673 right results. Its check `acknowledged_is_read` failed, since it did not know that a provisional job names the files that it leaves out. It does now.

The other found five bugs in the new ways in. Each is mended, with a test that failed first:

| Bug | Rule now |
|---|---|
| `load` dropped one of two equal files in `m=A/` and `m=B/` | Folders that give values are part of a loaded file's identity |
| `INSERT` read 1.234 by the table's thousands mark | SQL's numbers are not read by the marks of files |
| `COPY` misread CR line ends, a byte order mark, and a header that was spelled otherwise | The clean file's rows, or an error |
| A `READ ONLY` transaction could write | It is refused |
| `table infer` took times for text | A Unix time has only digits |

The same tester read the changed tests. The simulator's service oracle is weaker in two places: it skips a state in which no running box has a manifest in memory, and after one manifest is lost beyond s, it excuses any window that the log calls lost.

## New seeds

Two of about 530 failed. `--streams --seed 7300003` showed one fast clock bridging a gap within a backlog, which is mended. `--service --seed 7300030` is a known issue.
