# An old window ran its earlier SQL on a table that was altered while its schedule was removed

**Found by.** An independent tester (a model).

**How it showed.** A `NATURAL JOIN` gained a column, and an empty final result took the place of a good one.

**Cause.** `alter` checked only the SQL of schedules that are set.

**Fix.** It checks what the windows of removed schedules keep too. The first try let such windows wait for a backfill. A tester showed that this
stranded windows after harmless changes, and it was undone. A table that is dropped and made again is
[another table](../staleness.md), on which that SQL does not run.

**Test.** `the_sql_of_a_removed_schedule_is_checked_by_an_alter_and_runs_again_once_it_is_set` and
`a_windows_query_never_runs_on_a_table_that_is_made_again_whatever_its_windows` in `crates/schedule/src/history/tests.rs`.

**Cost.** Removing a schedule no longer lets such an `alter` through while its windows have readings.
