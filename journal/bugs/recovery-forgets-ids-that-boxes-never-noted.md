# After a forced recovery with most boxes sound, a job ID got a second output

**Found by.** An independent tester (a model).

**How it showed.** Five of eight boxes were re-imaged in turn. Later the voters lost their disks. Used IDs then ran again without `--new-id`. So they did in a restored grid.

**Cause.** A box that had witnessed anything was taken to know every ID. It knows only those of its own time. And no box kept word of a restore.

**Fix.** A witness keeps its first entry beside its last, and counts only if the recovered log contains it, or it is of the founding. A restore has a caution.
A box that has not handed in all does not count, and none does after a change of leader, who has not heard what they said.

**Test.** `crates/catalog/tests/cluster/unknown_ids.rs`, and `a_recovery_that_loses_a_restore_still_doubts_the_former_grids_ids` in `crates/schedule/src/history/lost_changes_tests.rs`.

**Cost.** A box that missed the founding does not count for an empty log, even if it missed no job.

**Tried.** Weighed: doubting after any lost commit is simpler, but refuses new IDs where every old one has come back.
