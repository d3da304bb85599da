# One schedule's refused SQL failed other queries

**Found by.** An independent tester (a model).

**How it showed.** After an upgrade, `schedule set` with mended SQL failed with the old SQL's error, since an alias contained the schedule's name.

**Cause.** Every schedule whose name is anywhere in the text is planned, and any error ended the request.

**Fix.** The error counts only if the text names that schedule's table. Windows that keep the refused SQL still need a backfill.

**Test.** `a_schedule_is_named_only_by_its_table` in `crates/node/src/schedule/result_tables.rs`. It was written with the fix, and not run without it.

**Cost.** Nothing measurable.
