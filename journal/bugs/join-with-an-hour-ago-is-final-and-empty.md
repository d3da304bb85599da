# A join with an hour ago was final and empty

**Found by** an independent tester (a model).

**How it showed.** `b.ts = a.ts - INTERVAL '1 hour'` got neither a lookback nor a refusal. Nor did `ts < window_start()`.

**Cause.** Only comparisons with the window's edges were followed.

**Fix.** `schedule set` asks for `--lookback` wherever rows are chosen by [their distance in time](../lookbacks.md).

**Test.** The unit tests of `crates/query/src/sql/lookback`.

**Cost.** SQL that means only its own window needs `ts >= window_start()`, or `--lookback 0`.

**Tried.** Looking only for another scan's time plus a constant. That missed `RANGE` frames, differences, `epoch` and a shifted `max(ts)`.
