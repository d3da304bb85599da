# A schedule read fewer windows than its SQL asked for

**Found by.** An independent tester (a model).

**How it showed.** "Energy so far" gave 10, 10, 10, 10 for 10, 20, 30, 40. Also found as `schedule-ignores-lookback-test`.

**Cause.** The lookback came from the scans' bounds at two trial dates, both at the start of a month.

**Fix.** Times and edges are followed through the plan to each comparison. See [lookbacks](../lookbacks.md).

**Test.** `a_schedule_looks_back_to_a_rounded_edge_and_asks_where_it_cannot_tell`, and those in `sql/lookback`.

**Cost.** Some SQL needs `--lookback`, even if 0.
