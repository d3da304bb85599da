# A restore that was run again filled the disks

**Found by.** An independent tester (a model).

**How it showed.** It stored everything a second time, and could not end.

**Cause.** Nothing remembered what the first run had placed.

**Fix.** Each batch's places are noted in the grid's folder, and used again if the grid can read them.

**Test.** `a_restore_that_was_cut_short_stores_nothing_twice` in `crates/node/tests/node/backups.rs`.

**Cost.** One small file for each 4 MiB. A run from another folder still starts from nothing.
