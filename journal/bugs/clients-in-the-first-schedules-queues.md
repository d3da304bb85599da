# Clients' work stood in the first schedule's queues

**Found by.** Reading, by an independent reviewer (a model).

**Cause.** Work that named no lane took the first schedule's. So each new kind of request had to remember to leave it.

**Fix.** The default is now the lowest rank, and a job's steps say theirs.

| Queue | Was in it | Now |
|---|---|---|
| The first lane's plans | Every study of the catalog, and the plans of clients' SQL | Studies are background work, and those of metrics and surveys are queries'. A job's run in its own lane |
| The first lane's heavy work | Parquet of results, counts for `missing_share`, exports for audits, merges, and a later schedule's plan for reading results | A result's Parquet is background work, and a merge is intake. The rest takes the queries' threads, or its job's |
| Brief work | Inflating a write, and sifting chunks | The threads that read writes, and the queries' |
| The log's thread | Each follower's look at each entry | Mended before: a follower only asks whether there is news |

**Test.** `no_request_of_a_client_takes_the_first_schedules_threads` in `crates/node/tests/node/priorities.rs`.

**Cost.** A client's wait for a result can queue behind a later schedule's plan, and a later schedule behind a follower's Parquet.

**Tried.** Merges and Parquet on the queries' threads too. An independent tester (a model) then waited 118 s for a changed rating behind 60 readers. No test of the project shows which threads those two take.

**Left as it is.**

- An output's frames are inflated as brief work. Each takes milliseconds, and a role has 32 MiB of them under way. Any other pool could hold a download for a minute.
- Live results of the open window are made between its rounds, since they read what a round has just left. They yield to a close, but can delay the next round.
- An old query runs beside a first schedule that is behind, on the background's threads and air. Otherwise such a schedule would suspend it for ever.
