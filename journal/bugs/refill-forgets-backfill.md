# A window that was filled again ran with the SQL from before its backfill

**Found by.** An independent tester (a model).

**How it showed.** Its new final result had the error that the backfill had mended.

**Cause.** A window took the query of its first committed job unless a backfill was on record, and that record goes when the window expires.

**Fix.** A window takes the query of its last committed job. Only a backfill makes that differ from the first.

**Test.** `a_window_that_is_filled_again_keeps_the_query_of_its_backfill` in `crates/node/tests/node/backfills.rs`.

**Cost.** None.
