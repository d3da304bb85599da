# After a restore, a join's empty result erased a follower's real one

**Found by.** An independent tester (a model).

**How it showed.** A schedule joined readings to a forecast. A window whose readings went with the old grid got an empty result.

**Cause.** A result was held back only if none of its tables had rows.

**Fix.** It is held back if any table has neither rows nor its sources' own receipts.

**Test.** `a_forecast_does_not_hide_that_a_windows_readings_went_with_a_former_grid` in `crates/book/tests/state/refills.rs`.

**Cost.** None.
