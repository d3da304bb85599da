# Spills and small packs took the log's room

**Found by.** An independent tester (a model).

**How it showed.** One job spilled until every disk had 0 bytes, and every write got 503. In `small-packs-take-all-inodes` and
`packs-take-every-inode`, packs took the last inode, and the log did not start again.

**Cause.** The reserve bound only packs, counted only bytes, and did not grow with the log.

**Fix.** Packs, both kinds of spill, uploads and PostgreSQL answers ask one `DiskReserve`. It keeps 64 inodes, and 64 MiB or 32 MiB more than the
log's largest file.

**Test.** The tests in `crates/model/src/disk_reserve.rs`, `a_jobs_spills_leave_the_log_its_room` and `a_spill_stops_at_the_disks_reserve`.

**Cost.** One `statvfs` for each write.

**Tried.** 64 MiB and the size of all the log's files. On a disk of 256 MiB with a large log, no output could then be stored though 93 MiB were free.
