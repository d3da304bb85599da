# `COPY` stored a table's comments and footers

**Found by.** An independent tester (a model).

**How it showed.** A reading that was commented out, and a total that had a time, became rows. `load` skipped both.

**Cause.** `COPY` cuts its lines by PostgreSQL's rules, which know neither.

**Fix.** In CSV, such a line refuses the statement, unless the session says that its values are a query's.

**Test.** `test_a_copy_stores_no_comment_and_no_footer` in `tests/streams/ways_in_check.py`.

**Cost.** Such a file needs `xorcast load`, as it always did unless those lines fitted the table.

**Not chosen.** Skipping them. A program's meter `#7` would be lost, after 0.6.0 had stored it.
