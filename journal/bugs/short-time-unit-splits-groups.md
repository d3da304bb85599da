# `date_trunc('sec', ts)` was computed once a minute

**Found by.** An independent tester (a model).

**How it showed.** Groups were split, and filters and joins lost rows. Also found as `short-time-unit-drops-rows`.

**Cause.** Any unit whose text lacked "second" passed for whole minutes.

**Fix.** `grid::rounding` reads units with the function's own table, for all who reason about them.

**Test.** The case "short names of units below a minute" in `tests/sql/times.test`.

**Cost.** None.
