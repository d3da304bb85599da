# A backfill beside a dead box stopped everything

**Found by.** An independent tester (a model).

**How it showed.** The API did not answer for 80 s, and the first schedule was 67 s late.

**Cause.** A dead collector leaves all results provisional and unsettled. For each of a batch's 256 forecasts, the leader and then every voter compared all of those some thirty times.

**Fix.** A batch compares each once, and keeps what it found from one commit to the next. Its size goes by what its windows read and are read by. The search for a backlog runs in pieces of that size.

**Test.** `crates/book/tests/state/long_chains.rs`: `a_batch_compares_the_results_that_its_jobs_share_once`.

**Cost.** Windows with four weeks of lookback, and those that such windows read, run about 20 to a batch in place of 256.
