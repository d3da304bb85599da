# Dropping an old lookup table stranded windows

**Found by.** An independent tester (a model).

**How it showed.** A whole window never got a final result, and a final one never got its late rows.

**Cause.** A drop looked only at the schedules' present tables, but a window keeps those of its result.

**Fix.** The drop is refused until those windows are backfilled or have expired.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_table_is_not_dropped_while_a_window_that_may_run_again_reads_it`.

**Cost.** A drop that used to succeed may have to wait.
