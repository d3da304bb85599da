# A title above one meter's readings was refused

**Found by.** An independent tester (a model).

**How it showed.** `Sheet1,,` above 50 rows of one meter was taken for a row that a sort had put there.

**Cause.** A column of one value is in order both ways.

**Fix.** Only a file whose first cells all differ counts as sorted.

**Test.** `a_title_is_told_from_the_rows_below_it` in `crates/table/tests/lost_rows.rs`. Without the fix it refuses `Sheet1,,`.

**Cost.** Nothing measurable.
