# A final job that overtook a provisional one failed its audit

**Found by.** An independent tester (a model).

**How it showed.** The final job ran with its own `now()`. Once the first job had committed, the log said that it had run with that one's, so `audit verify` exited with 4.

**Cause.** A job's `now()` was worked out at each look, from the earlier jobs that had an output by then.

**Fix.** It is stored in the pin. A job that is still running counts as the window's first result.

**Test.** `a_job_has_one_now_whenever_the_job_that_it_overtakes_commits` in `crates/book/tests/state/forecasts.rs`.

**Cost.** A few bytes for each revision. Jobs from before version 4 stay as they are.
