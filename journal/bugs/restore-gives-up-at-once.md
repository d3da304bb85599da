# A restored grid gave up all that had followed its backup

**Found by.** An independent tester (a model).

**How it showed.** Within a second of a restore, windows were final without the rows that collectors had yet to send again.

**Cause.** `give_up_after_seconds` was counted from the close.

**Fix.** [It is counted from the restore too](../patience.md).

**Test.** `a_forecast_does_not_hide_that_a_windows_readings_went_with_a_former_grid` in `crates/book/tests/state/refills.rs` checks only the time of the restore. The wait itself has only the tester's script.

**Cost.** None.
