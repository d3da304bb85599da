# A time test on one table widened the read of all

**Found by.** An independent tester (a model).

**How it showed.** 250 kW for 50. Also found as `lookback-of-one-table-inflates-another`. And a test of later times matched nothing (`schedule-never-reads-ahead`).

**Cause.** A job has one range, which ends at the close.

**Fix.** `schedule set` asks for a test of each use of a table, or for `--lookback`. See [lookbacks](../lookbacks.md).

**Test.** `a_test_of_the_time_asks_for_the_most_that_any_window_needs`.

**Cost.** A schedule still cannot read ahead.
