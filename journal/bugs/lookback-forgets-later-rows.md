# A `--lookback` result forgot the late rows that it lacked

**Found by.** An independent tester (a model).

**How it showed.** Its `later_rows` fell from 500 to 0 when the window in its lookback expired.

**Cause.** The readers of an expiring window were looked for only among the jobs of that window.

**Fix.** Later jobs that look back over it are found too, also by `dismiss`, `table drop` and `table alter`.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_result_keeps_count_of_the_late_rows_that_expire_in_its_lookback`. It was written with the fix,
and not run without it.

**Cost.** Nothing measurable.
