# GROUP BY ALL grouped by constants

**Found by.** An independent tester (a model).

**How it showed.** No row, where DuckDB gives a count of 0.

**Cause.** DataFusion makes a key of every item without an aggregate.

**Fix.** If all of those are constants, the clause is dropped.

**Test.** The case "GROUP BY ALL does not group by constants" in `tests/sql/aggregates.test`.

**Cost.** None.
