# A backfill promised a roll-up of expired results

**Found by.** An independent tester (a model).

**How it showed.** The command said that the window would run again. It never did.

**Cause.** The plan looked for expiry only in tables of readings, and the scheduler in tables of results too.

**Fix.** The plan asks for the same gaps as the scheduler.

**Test.** `a_backfill_says_that_a_roll_up_of_expired_results_cannot_run` in `crates/book/tests/state/edges_of_results.rs`.

**Cost.** None.
