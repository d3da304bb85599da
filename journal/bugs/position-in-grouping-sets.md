# A column's place was a constant in grouping sets and in `DISTINCT ON`

**Found by.** An independent tester (a model), and a comparison with DuckDB.

**How it showed.** `ROLLUP (1, ts)` gave no subtotals. `DISTINCT ON (1)` gave one row in all.

**Cause.** DataFusion looks for places only at the top of `GROUP BY` and `ORDER BY`.

**Fix.** The place is replaced by its expression. One that the select list does not name is refused.

**Test.** The cases "grouping sets by place", "DISTINCT ON by place" and "DISTINCT ON the place of a cast". Each was refused before the fix.

**Cost.** Nothing measurable.
