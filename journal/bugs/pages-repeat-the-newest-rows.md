# Unbounded pages all had the same rows

**Found by.** An independent tester (a model).

**How it showed.** 80 rows, of which 10 differed.

**Cause.** Each OFFSET chose its own windows.

**Fix.** A query with an OFFSET needs bounds.

**Test.** `only_a_limit_straight_above_a_table_asks_for_any_rows`. It used to expect an OFFSET to pass, as did `history_check.py`.

**Cost.** None.
