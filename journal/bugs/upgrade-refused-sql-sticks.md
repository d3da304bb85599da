# One schedule's refused SQL failed other queries

**Found by.** An independent tester (a model).

**How it showed.** After an upgrade, `schedule set` with mended SQL failed with the old SQL's error, since an alias contained the schedule's name.
And a window that kept the refused SQL failed its reruns, while `doctor` was content.

**Cause.** Every schedule whose name is anywhere in the text is planned, and any error ended the request.

**Fix.** The error counts only if the text names that schedule's table. `doctor` names a window whose last job failed with the SQL
of its result, and asks for a backfill. It looks at the newest 300 jobs. To run such a window with other SQL unasked would change what its result means.

**Test.** `a_schedule_is_named_only_by_its_table` in `crates/node/src/schedule/result_tables.rs`. It was written with the fix, and not run without it.
`an_older_window_whose_own_sql_fails_on_its_late_rows_is_named_until_it_is_backfilled` in `crates/xorcast/tests/processes/spool/doctor.rs` takes 2 s,
and was still waiting after 100 s with the earlier program.

**Cost.** Nothing measurable.

**Second reading.** A second reader (a model) had only this entry, not the tester's script. To ask that such a window runs with the mended SQL unasked goes against the promise
that a window keeps its SQL until a backfill. Meanwhile its old result says in `later_rows` what it lacks. But `doctor` no longer names the window once
300 newer jobs have run.
