# A table that was made again forgot a pusher that had never sent a receipt

**Found by.** An independent tester (a model).

**How it showed.** `table feeds` listed it as owing one. After the drop, a job was final without it.

**Cause.** `successor` left out such pushers, even where the old table expected receipts.

**Fix.** Every source is handed on. Such a pusher owes receipts once the new table has any, as it did in the old one.

**Test.** `crates/catalog/tests/state/sources.rs`: `a_table_that_is_made_again_has_the_sources_that_owed_receipts` and the test after it. Both lacked
that pusher before.

**Cost.** Nothing measurable.
