# A backfill that failed swallowed a window's change

**Found by.** An independent tester (a model).

**How it showed.** A withdrawal came just before the backfill's job, which failed. The window never ran again.

**Cause.** The input was compared with the pin of the last job, even if that was a backfill that had been given up.

**Fix.** It is compared with the last job that committed, or that tried the window's own query.

**Test.** `crates/node/tests/node/backfills.rs`: `a_backfill_that_is_given_up_does_not_swallow_a_change_that_it_pinned`.

**Cost.** Nothing measurable.
