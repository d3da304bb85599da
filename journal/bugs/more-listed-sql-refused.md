# More SQL that the manual lists was refused

**Found by.** An independent tester (a model).

**How it showed.** `GENERATE_SERIES` in capitals, two aggregates that differ only in a subquery, an alias in `HAVING` that is also a column's name,
`string_agg(DISTINCT n, ',' ORDER BY n)` of a number, one column twice in a CTE, and a guard with an outer column.

**Cause.** Each is a gap in DataFusion's handling of names. The guard was dropped, as a join's key cannot use an outer column.

**Fix.** The text is respelled for each. A subquery whose sought value has such a guard is joined with its domain first.

**Test.** Cases in `aggregates.test`, `names.test` and `subqueries.test`. All but the guard's were seen to be refused before the fix. That one fails
in DuckDB too.

**Cost.** Nothing measurable.
