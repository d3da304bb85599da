# A LIMIT alone was refused while a source owed a window

**Found by.** An independent tester (a model).

**How it showed.** `SELECT * FROM r LIMIT 10` on five whole rows.

**Cause.** With too few rows in whole windows, it read all time.

**Fix.** If that is incomplete, it reads the whole windows, and says so.

**Test.** `test_a_limit_alone_needs_no_bounds` in `tests/results/history_check.py`. It used to expect the refusal.

**Cost.** None.
