# A cut last cell was taken if the header ended in a delimiter

**Found by.** An independent tester (a model).

**How it showed.** With the header `ts,src,id,kw,`, `ingest` took 98765 cut to 9.

**Cause.** The check looked at the padding that the reader adds, and not at the line's own last cell.

**Fix.** It goes by the width of the file's rows.

**Test.** `crates/table/tests/csv_files.rs`: `a_file_is_examined_for_unread_columns_and_an_open_last_line`.

**Cost.** Nothing measurable.
