# Ordinary joins and subqueries were refused

**Found by.** An independent tester (a model).

**How it showed.** `substr` by a `SMALLINT`, and a column of `USING` in the `WHERE` of a subquery, were refused.
A third `USING` of one column, `ORDER BY` a column that three tables share, `ORDER BY` a subquery of a column that is not selected,
and `NOT IN` of a correlated union with a total were refused. Forty nested `coalesce` did not plan in time.

**Cause.** DataFusion matches a merged column with one join at a time, shows a sort only the select list, gives up on any total inside a correlated
`IN`, and writes the first argument of `coalesce` twice.

**Fix.** Such a join gets an `ON`, the column is added to the select list, totals that use no outer column are hidden from that rule, and nested
`coalesce` become one. Subqueries in expressions nest 16 deep at most, since DataFusion checks each level twice.

**Test.** Cases in `tests/sql/joins.test` and `subqueries.test`, `sql_near_the_limits_runs` and `sql_past_the_limits`. Like statements were refused by
the program before the fix.

**Cost.** Nothing measurable.
