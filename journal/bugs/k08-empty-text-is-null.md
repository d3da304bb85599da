# Empty text in a result was read back as NULL

**Found by.** An independent tester (a model).

**How it showed.** `WHERE flag <> 'high'` over `results.load` dropped the rows whose flag was empty.

**Cause.** CSV output wrote both as nothing.

**Fix.** Empty text is written as `""`, as PostgreSQL and DuckDB do, and is read back so. In a result of one column NULL is `""` too, so that the line
is not blank. There the two are still alike.

**Test.** `crates/table/tests/outputs.rs`: `both_formats_give_the_same_table`.

**Cost.** Outputs with empty text have other bytes than before. CSV readers get the same cells.

**Tried.** Keeping the bytes and going by whether the plan says that a column can be NULL. That cannot tell for a column that has both, or for a
result of earlier SQL.
