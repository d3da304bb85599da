# A third `NATURAL JOIN` was refused, and a lateral join lost its `USING`

**Found by.** Reading, and a comparison with DuckDB.

**How it showed.** `a NATURAL JOIN b NATURAL JOIN c NATURAL JOIN d`, and `USING` beside brackets, were refused with "several tables have the column".
`JOIN LATERAL (...) USING (k)` gave 25 rows for 5.

**Cause.** DataFusion matches a merged column with one join at a time. It also drops the keys of a lateral join.

**Fix.** DataFusion plans the join without a test, and `using_joins.rs` then finds its keys among the columns that no earlier join has merged. A
lateral join's keys become its filter. A `NATURAL JOIN` with no column in common is refused.

**Test.** The cases "many natural joins by one column" and "USING on both sides of brackets", refused before the fix, and "a lateral join keeps to its
USING", whose inner form gave wrong counts.

**Cost.** Nothing measurable.

**Tried.** Rewriting `USING` to `ON` in the text, which does not say what columns a table has.
