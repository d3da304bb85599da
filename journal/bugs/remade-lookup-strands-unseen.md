# A window that could not run again was out of date unseen

**Found by.** An independent tester (a model).

**How it showed.** Its lookup table had been made again while its schedule was removed. After a withdrawal it had no final result, and `doctor` was
content.

**Cause.** The scheduler skips a window whose query cannot be kept, and `doctor` looked only for failed jobs.

**Fix.** The list of schedules names the first such window whose input has changed or become whole, and `doctor` asks for a backfill. Running it with today's lookup
table unasked would move old load to other feeders.

**Test.** `a_window_that_is_out_of_date_and_whose_table_is_gone_is_named_until_a_backfill` in `crates/schedule/src/history/tests.rs`.

**Cost.** A listing looks at the last job of each schedule's newest 1,000 windows.
