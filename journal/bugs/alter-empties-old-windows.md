# An old window ran its earlier SQL on a table that was altered while its schedule was removed

**Found by.** An independent tester (a model).

**How it showed.** A `NATURAL JOIN` gained a column, and an empty final result took the place of a good one.

**Cause.** `alter` checks only the SQL of schedules that are set, and nothing checks a table that is made again.

**Fix.** SQL other than the schedule's present one does not run again on such a table. The window waits for a backfill, and [`doctor` says
so](remade-lookup-strands-unseen.md).

**Test.** `sql_that_no_one_has_checked_against_its_altered_table_waits_for_a_backfill_and_is_named` in `crates/schedule/src/history/tests.rs`.

**Cost.** That holds even if the change was harmless.
