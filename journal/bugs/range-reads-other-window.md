# One table's late rows made another read outside the range

**Found by.** An independent tester (a model).

**How it showed.** With `--from` and `--to`, a table without bounds in `WHERE` was counted over a later window too.

**Cause.** A job has one set of windows for all its tables, and a window with late rows was added for all.

**Fix.** If another use of a table has input in such a window and no bounds to keep it out, the query is refused, and says which table to bound.

**Test.** `sql::late_rows_of_one_table_bring_in_no_other_rows_from_outside_the_range`.

**Cost.** Nothing measurable.
