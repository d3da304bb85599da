# Long queries filled every voter

**Found by.** An independent tester (a model).

**How it showed.** After 996 queries of 250 kB, all three voters had passed 563 MiB.

**Cause.** Each query stayed in the state for 10 to 20 minutes, with no bound on the total.

**Fix.** Waiting jobs may take 32 MiB. Past 48 MiB of ended queries, those that ended first are forgotten early.

**Test.** `crates/catalog/tests/state/queries.rs`: `no_number_or_size_of_waiting_queries_keeps_a_scheduled_job_out`. `crates/node/src/retention.rs`:
`ended_queries_go_after_their_time_and_sooner_if_they_fill_the_voters`.

**Cost.** Under such a load an output may go before its ten minutes are over.
