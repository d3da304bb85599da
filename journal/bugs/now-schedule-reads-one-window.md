# A trailing range by now() read one window

**Found by** an independent tester (a model).

**How it showed.** A schedule with `ts >= now() - INTERVAL '5 minutes'` was final with a third of its rows.

**Cause.** The search for a lookback knew only the window's edges.

**Fix.** A start that comes from `now()` makes `schedule set` ask for `--lookback`.

**Test.** The unit tests of `crates/query/src/sql/lookback`.

**Cost.** None.
