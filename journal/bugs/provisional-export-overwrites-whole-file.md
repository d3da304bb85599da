# A provisional export replaced a whole file by one late row

**Found by.** An independent tester (a model).

**How it showed.** A window was exported, expired, and got a late row. `export --provisional` left that row in place of 100.

**Cause.** Only an empty answer was kept from replacing a file.

**Fix.** An answer that may be incomplete replaces a file only if it has all of that file's rows.

**Test.** `tests/streams/ways_in_check.py`: `test_a_provisional_export_may_add_rows_to_a_file_but_take_none_out`.

**Cost.** Such a window's rows are compared in memory. A correction in a window that is still provisional stops the export until the file is removed.
