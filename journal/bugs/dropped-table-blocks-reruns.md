# A window that read a dropped table blocked all older reruns

**Found by.** An independent tester (a model).

**How it showed.** Its job was refused every second, and another whole window had no final result after 45 s.

**Cause.** The missing table made the window look final, so it was always the best candidate.

**Fix.** Such a drop is refused. A window whose table is gone all the same is no candidate until it is backfilled.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_table_is_not_dropped_while_a_window_that_may_run_again_reads_it`.
`crates/catalog/tests/state/roll_ups.rs`: `a_table_that_is_made_again_replaces_no_result_until_it_has_its_rows_back`.

**Cost.** Nothing measurable.
