# A log could not start without room for a copy of itself

**Found by.** An independent tester (a model).

**How it showed.** After a power cut with full disks, or with no inode left, there was no leader, so nothing could be dropped.

**Cause.** A voter's first write, and its first after any error, made a new file. So did a witness's.

**Fix.** Both append when a rewrite finds no room (`raft/record_file.rs`). A torn end is cut off in place.

**Test.** `a_log_starts_and_goes_on_with_no_room_for_a_copy_of_it` in `crates/catalog/tests/cluster/disks.rs`.

With the real program, disks that 0.4.0 had filled beside a log of 68 MiB started, and a table could be dropped.

**Cost.** The log is not compacted until there is room.
