# `results.load` and `load` were confused

**Found by.** An independent tester (a model).

**How it showed.** Beside a CTE called `load`, `latest.load.x` meant the CTE. And `load.*` of `results.load` was refused (`star-of-results-is-refused`).

**Cause.** DataFusion compares such names loosely for columns, and exactly for stars.

**Fix.** `sql/schemas.rs` gives each table with a schema an alias, and settles by scope which table a name means.

**Test.** The case "a table with its schema beside a CTE of its name" in `tests/sql/names.test`.

**Cost.** None.
