# Small wrong answers in SQL

**Found by.** An independent tester (a model).

**How it showed.** An alias hid a column inside `ORDER BY`, `ELSE '0'` made a `CASE` text, `1_000` was 1, `WITH ROLLUP` was ignored, shifts wrapped,
`ts + '30'` added months, and more.

**Cause.** The parser takes many dialects, and the planner passes over what it does not know. The rest were DataFusion's own rules for names and
types.

**Fix.** `sql/clauses.rs` takes each node of the syntax apart in full, and refuses what is not planned. `sql/names.rs`, `numbers.rs` and `lists.rs`
give DuckDB's meaning to the rest.

**Test.** `tests/sql/names.test`, the last cases of `expressions.test` and `times.test`, and `what_would_be_passed_over_or_misread`.

**Cost.** Nothing measurable.
