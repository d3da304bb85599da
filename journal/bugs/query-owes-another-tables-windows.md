# A table owed another's windows

**Found by.** An independent tester (a model).

**How it showed.** Whole readings beside a forecast were always refused.

**Cause.** Every table was judged in all of a query's windows.

**Fix.** Under cluster version 2, a query tells the log the bounds of each table.

**Test.** `test_a_table_does_not_owe_the_windows_of_another` in `tests/results/history_check.py`.

**Cost.** None.
