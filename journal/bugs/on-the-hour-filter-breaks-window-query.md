# `date_trunc('hour', ts) = ts` broke a window above it

**Found by.** An independent tester (a model).

**How it showed.** An internal error refused a valid query.

**Cause.** The physical planner took `ts` for a function of itself, and no longer recognized its own sort.

**Fix.** An equality whose sides share a column gets `IS TRUE` after the optimizer.

**Test.** The case "readings on the minute, under a window by day" in `tests/sql/times.test`.

**Cost.** None.
