# A schedule `Load` hid `results.load`

**Found by.** An independent tester (a model).

**How it showed.** Queries and the follower failed.

**Cause.** SQL cannot tell the names apart, and offered neither.

**Fix.** The second name is refused, as is a table's. SQL that names such a table from an earlier release is refused too.

**Test.** `test_no_schedule_takes_anothers_name_in_sql` in `tests/results/history_check.py`.

**Cost.** None.
