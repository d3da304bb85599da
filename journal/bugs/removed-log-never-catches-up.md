# A voter whose log was removed under it never caught up

**Found by.** An independent tester (a model).

**How it showed.** After a restart it logged "log entry not found" every 2 s.

**Cause.** An append made the file anew, and loading took a log that began in the middle.

**Fix.** A log with a hole is dropped on loading, as after a wipe.

**Test.** `a_voter_whose_log_was_removed_under_it_catches_up_after_a_restart` in `crates/catalog/tests/cluster/disks.rs`.

**Cost.** Nothing measurable.
