# An older program's backup could not be restored

**Found by.** An independent tester (a model).

**How it showed.** The program of 0.7.0 backed up a finalized grid of 0.8.0 and exited with 0. `restore` called that point damaged.

**Cause.** The operator's program finds the objects to copy in the grid's state, and skips fields that it does not know. So it left out the schedules' stored counts. The boxes gave their state to any program.

**Fix.** A program says which cluster version it knows, and the leader refuses one that is behind. The programs of 0.7.0 and 0.8.0 say nothing and look alike, and that of 0.8.0 must go on working during an upgrade.
So both are served up to version 3, and a restore of such a point does without stored counts that are not there, as after `--accept-loss`. That also mends the points that were taken already.

**Test.** `a_program_that_does_not_know_the_cluster_version_gets_no_snapshot` in `crates/node/tests/node/backups.rs`. The restore of an old point needs both old programs, and was tried by hand.

**Cost.** From `--finalize` until the operator's machine is upgraded, backups fail with exit code 2.

**Tried.** Weighed, and not built: serving an old program a state without what it does not know. Each release would need a way back to every earlier state, and the backup would quietly lack things.
