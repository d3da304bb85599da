# Plain queries were refused for a clash of names

**Found by.** An independent tester (a model).

**How it showed.** `sum(kw) AS kw ... ORDER BY sum(kw)`, `GROUP BY ts::DATE, ts::TIME`, a column of `USING` in `WHERE`, and `>= ALL` of the same
aggregate.

**Cause.** DataFusion names an expression without its casts and brackets, and does not resolve a column of `USING` until late. The latter also made
`id / 2` divide whole numbers.

**Fix.** A query whose names clash is read again with its casts and brackets marked, and its sort keys as columns. Columns of `USING` are resolved as
they are read.

**Test.** `tests/sql/names.test`.

**Cost.** Such a query is parsed twice.
