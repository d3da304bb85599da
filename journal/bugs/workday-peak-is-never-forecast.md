# A workday's peak was never forecast

**Found by.** An independent tester (a model).

**How it showed.** One high quarter on five days of seven was dropped as a glitch. No release had this.

**Cause.** Outliers were judged against all times of day together.

**Fix.** A peak that came twice at its time of day stays, and so does a low that came on most days.

**Test.** `a_peak_or_a_shutdown_that_recurs_at_its_time_of_day_is_forecast` in `crates/query/tests/recipes.rs`.

**Cost.** One more sort of each feeder's history.
