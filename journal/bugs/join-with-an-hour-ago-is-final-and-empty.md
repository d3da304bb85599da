# A join with an hour ago was final and empty

**Found by** an independent tester (a model).

**How it showed.** `b.ts = a.ts - INTERVAL '1 hour'` got neither a lookback nor a refusal.

**Cause.** Only comparisons with the window's edges were followed.

**Fix.** A comparison with another scan's shifted time makes `schedule set` ask for `--lookback`. A `RANGE` frame, or a shifted `max(ts)`, still passes.

**Test.** The unit tests of `crates/query/src/sql/lookback.rs`.

**Cost.** None.
