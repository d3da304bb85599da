# Queries, the PostgreSQL protocol, and tables that change

A query over 13 days took 1,246 `--window` flags, a job ID that was kept for ever, and the admin token. No tool could
connect, and a table could not gain a column. All of what follows is built on the jobs that already existed.

## A query is a job that is forgotten

It gets the pin, the fault tolerance and the queue behind schedules for nothing. `SELECT 1`, `DESCRIBE` and `SHOW TABLES` are
jobs too. Running queries without tables on the asked box would save two log writes, but `range(1e12)` has no table either,
and would then run outside the queue.

The leader lists the queries that have ended, sleeps ten minutes on its own monotonic clock, and has the log drop those. A
rule by the job's date would let one box's wrong clock delete an answer before it was read. A rule by count would do the same
under a busy dashboard. Queries stay out of the audit trail and of the thousand jobs whose statistics are kept: twenty panels
that refresh every ten seconds would flush the 20,000 entries in under three hours.

**Cancelling did not stop the work.** The first tests passed, since the log said "cancelled". But the step that writes the
output had no flag to look at, so each cancelled endless query kept one of the leader's threads. It has one now, and a test
cancels more queries than a box has threads. A map, and the side inputs of a stage, still run to their end.

## Late rows

A spool splits a file by time, but `ingest` files all of it under the window that it is given. So `WHERE ts < 11:00` cannot
just read the windows before 11:00.

| Option | Why not, or why |
|---|---|
| Also read the next few windows | A guess, which loses rows without a word when it is wrong |
| Read every window that has a pushed file | Right, but a point lookup reads the whole table |
| Split pushed files by time | Changes what released programs get from `submit --window` |
| Keep each window's first and last time | One row dated 2099 makes every later query read that window, and fail once it has expired |
| **Keep the other windows that its rows belong to** | Chosen. Past 64 they become one run |

The parser notes them from each batch's minimum and maximum, and row by row only where those differ. A file that has such
rows costs one more log write, before its listing. The notes outlive their window, so a query learns of rows that expired
under another window. Windows from 0.3.0 have no notes, and every bounded query reads them until they expire.

Bounds are read from the optimized plan, and only from filters straight above a table. The optimizer has then done the hard
part: folding `now()`, carrying a bound across a join, and not moving one through a `LIMIT`. We had forgotten our own last
pass, which hides a test that may fail inside a `CASE`. `ts::date <= d AND v > 1` was refused as unbounded until `CASE` was
understood. Since what is not understood bounds nothing, that mistake gave a refusal and not a wrong answer.

An empty window is no error, but once a table has had a receipt, a window without one is missing and not empty. A grid that
was down for an hour must not give a final sum for that day.

## PostgreSQL

pgwire has the messages, the state machine and the types. Three of its parts are not used:

| Part | Why |
|---|---|
| Its connection loop | It takes messages of 1 GiB, and a box has 512 MiB |
| Its `Execute` | It gathers every row before it sends one |
| Its TLS feature | It brings an X.509 parser that nothing here needs. The API's acceptor serves, and follows a rotation |

The job writes Parquet, because our CSV does not tell NULL from an empty text. The box keeps the file on disk and decodes
1,024 rows at a time. Parameters are spliced into the text as literals, so a job's SQL says all that it computes, and bounds
that are parameters choose windows. The password goes in clear inside TLS, since SCRAM needs more than a token's digest.

### The catalog

psql's `\d TABLE` sends eight queries, and Grafana's builder lists tables and columns with array functions of PostgreSQL's own.

| Option | Verdict |
|---|---|
| Know each tool's queries by their text | Breaks with every release of the tool, and answers no query of a user's own |
| Real catalog tables in the engine | Every box would plan with them, and the engine would need `regclass`, collations and a dozen functions |
| **Rewrite the query: each relation becomes a list of its rows, and each function plain SQL** | Chosen. The engine is unchanged, and filters, joins and sorts are its own |

Five of the eight read a relation that is always empty here, such as `pg_policy`. They get no rows, without the rest of them being
understood. These are the only queries that are printed from a tree, so a query of users' tables alone still reaches the engine as written.

psql and psycopg are tested. Grafana is not run: the test sends what we know its macros to expand to.

## Adding a column

A chunk starts with a 16-bit check of its columns' kinds. The reader now tries shorter prefixes of the table's columns, and
gives each run a NULL head for the rest. Nothing is rewritten, and old runs still pass through a shuffle undecoded. An
`ALTER` whose check equals that of a prefix is refused, which is one chance in 65,536 for each column that the table has.

The danger was in the spool. A box keeps the definition, and a reader skips columns that it does not know. So a box that had
not heard of the `ALTER` would have acknowledged a new collector's file without its new column. The log now refuses any
listing whose box last looked before the change, and the box reads the file again.

## Times

A local grid of 2 x 8 boxes had a day of 1,600 meters, one reading a minute: 2.3 million rows in 1,536 files. Each figure is
the median of nine, with the range, in milliseconds. Every answer was compared with DuckDB's. The first three columns
include starting the client.

| Query | `xorcast sql` | curl | psql | psycopg, connected |
|---|---|---|---|---|
| `SELECT 1` | 113 (97-177) | 80 (65-242) | 99 (65-133) | 64 (41-74) |
| One meter at one time | 172 (141-310) | 167 (125-286) | 167 (126-252) | 172 (107-225) |
| Sums by feeder over 96 windows | 714 (285-1,103) | 505 (324-657) | 372 (289-748) | 533 (258-972) |
| Hourly sums from 96 results | 564 (451-1,183) | 633 (324-1,605) | 540 (291-1,881) | 573 (386-2,015) |

The machine's 32 cores had a load average of about 600 from other work, so these are upper bounds. A second run, at a load
of 900, gave medians of 87-194, 151-193, 546-696 and 890-1,353 ms for the four rows, and 3.5 s at worst.

No interface stands out from the noise. The command line's three requests cost it 30 to 70 ms on `SELECT 1`. What does stand out
is that 96 small results take as long as the 2.3 million rows behind them. The likely cause, not yet measured, is that the
leader fetches every result and stores it as chunks again for each query. A point lookup reads its whole window, so it will
take longer as windows grow. Neither has been worked on.
