# A backup waited ten minutes for every 4 MiB

**Found by.** An independent tester (a model).

**How it showed.** Beside a schedule that could not keep up, it had copied nothing after 15 minutes.

**Cause.** Each wait had its own limit.

**Fix.** Once a wait has run out, there are no more.

**Test.** `a_schedule_that_never_rests_holds_a_backup_up_only_once` in `crates/xorcast/src/client/backup.rs`.

**Cost.** The rest of that backup does not make way for closes.
