# `sql --window`, or a range without a start, was final while a source's box was down

**Found by.** An independent tester (a model).

**How it showed.** The count was 0 for a window before the table's first receipt, whose 10 rows were in that box's spool.

**Cause.** Only a range with a start asked who had not vouched for such windows.

**Fix.** Named windows and ranges take one path. `query-without-start-refused` says when a range without a start is answered.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_query_learns_who_has_not_vouched_for_the_time_before_the_first_receipt`. With the fix
undone, it found no box for a range without a start.

**Cost.** Nothing measurable.
