# Each new leader began at the first stage

**Found by.** The service check.

**How it showed.** A job of six stages never ended while its leaders restarted in turn.

**Cause.** Only the leader's memory listed the finished stages.

**Fix.** Before a stage, the leader stores a milestone that lists the results so far, and tells the voters where. Its successor tries that once. It is not in the log, since losing it costs only time.

**Test.** `crates/job/tests/waves/one_off.rs`: `the_next_coordinator_goes_on_after_the_last_finished_stage`.

**Cost.** One small broadcast after a second of work or more. A query that borrows leaves none, nor does one whose list passes 2 MiB.
