# A window that could not run again was out of date unseen

**Found by.** An independent tester (a model).

**How it showed.** Its lookup table had been made again while its schedule was removed. After a withdrawal it had no final result, and `doctor` was
content.

**Cause.** The scheduler skips a window whose query cannot be kept, and `doctor` looked only for failed jobs.

**Fix.** The list of schedules names the first such window whose input has changed, and `doctor` asks for a backfill. Running it with today's lookup
table unasked would move old load to other feeders.

**Test.** `sql_that_no_one_has_checked_against_its_altered_table_waits_for_a_backfill_and_is_named` in `crates/schedule/src/history/tests.rs`.

**Cost.** A listing looks at the last job of each schedule's newest 1,000 windows.
