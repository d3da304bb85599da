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
cancels more queries than a box has threads. That test was weaker than it looked, since its "endless" series ends at ten million rows.

A model that had read only the manual then cancelled a triple cross join, and later queries took 30 to 60 s until a restart. There were three causes:

| Cause | Mended by |
|---|---|
| Maps and side inputs had no flag | One that is set when no running or suspended stage has their output any more. Standing stages share their maps, and have none |
| DataFusion yields only at its leaves, and 3,000 rows there became 10^10 | A point to yield above each join and `unnest` |
| A lookup join does not run in DataFusion | A look at the flag for each chunk that it gives |

Four boxes used 3 to 4 cores two seconds after the cancel, and now use a tenth of one. One call of a function still runs to its end, and `range(300000)`
for each row of a batch takes many seconds.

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

[A later page](figures-of-0.4.0-to-0.7.0.md#queries) has later figures. The first were taken at a load average of 600 on 32 cores, with 2.3 million rows. They said only
that no interface stands out, and that 96 small results took as long as their readings: 0.5 s each. On a quiet machine and with results of their real size,
the results took six times as long as the readings. [Results as tables](results-tables.md#on-a-quiet-machine) has what was done about that.

The interfaces differ by up to 40 ms on small queries, or by 100 ms in one series. A point lookup reads its whole window, so it will take longer as windows grow.

## The OpenAPI document

It was a private TOML dialect that repeated every type and role by hand. Now each request is declared once, which routes it, guards it and describes it.
`schemars` describes the types, and a handler's signature says which they are. `utoipa` would have the path and the types written again in an
attribute, and `aide`, which reads signatures as we do, was an alpha in its newest release.
