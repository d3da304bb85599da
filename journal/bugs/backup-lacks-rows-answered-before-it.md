# A backup lacked rows that were answered before it

**Found by.** An independent tester (a model).

**How it showed.** A restored window was final with 4,500 of 5,400 rows.

**Cause.** A backup copied only what the log listed.

**Fix.** Boxes list their rows before the catalog is read. Late rows no longer stay on a box at all.

**Test.** `a_backup_has_the_rows_that_were_answered_before_it` in `crates/sim/src/streams/stories/hand_over.rs`.

**Cost.** A backup waits up to 8 s for a slow box.
