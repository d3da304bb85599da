# An added column changed a schedule's join

**Found by.** An independent tester (a model).

**How it showed.** Final and empty results.

**Cause.** `alter` compared the texts of `explain`, which leave a join's and a filter's expressions out.

**Fix.** It compares every step in full, and the order (`Plan::meaning`).

**Test.** `test_no_added_column_changes_a_schedules_join`.

**Cost.** None.
