# Empty text in a result was read back as NULL

**Found by.** An independent tester (a model).

**How it showed.** `WHERE flag <> 'high'` over `results.load` dropped the rows whose flag was empty.

**Cause.** CSV output wrote both as nothing.

**Fix.** Empty text is written as `""`, as PostgreSQL and DuckDB do, and is read back so. In a result of one column NULL is `""` too, so that the line
is not blank. There the two are alike, so `results.NAME` [goes by the result's SQL](lone-null-result-unreadable.md).

**Test.** `crates/table/tests/outputs.rs`: `both_formats_give_the_same_table`,
`a_csv_result_of_one_column_is_refused_where_empty_text_and_null_are_alike`.

**Cost.** Outputs with empty text have other bytes than before. CSV readers get the same cells.

**Tried.** Keeping the bytes and going by whether the plan says that a column can be NULL. That cannot tell for a column that has both, or for a
result of earlier SQL. For one column, CSV has only two spellings of an empty cell, and pandas drops the row of the other, a blank line. Ending the row
of empty text with CRLF made DuckDB refuse the file.
