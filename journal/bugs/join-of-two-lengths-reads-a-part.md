# A table with other windows was read in part

**Found by.** An independent tester (a model).

**How it showed.** 1 or 0 rows of 15, as final.

**Cause.** A job reads the same starts of all its tables.

**Fix.** `window_lengths.rs` refuses windows or a range that would cover other times in one table than in another.

**Test.** `test_a_table_with_other_windows_is_not_read_in_part` in `tests/results/history_check.py`.

**Cost.** None.
