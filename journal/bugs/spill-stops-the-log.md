# Spills and small packs took the log's room

**Found by.** An independent tester (a model).

**How it showed.** One job spilled until every disk had 0 bytes, and every write got 503. In `small-packs-take-all-inodes` and
`packs-take-every-inode`, packs took the last inode, and the log did not start again.

**Cause.** The reserve bound only packs, counted only bytes, and did not grow with the log.

**Fix.** Packs, both kinds of spill, uploads and PostgreSQL answers ask one `DiskReserve`. It keeps 64 MiB, the log's own size and 64 inodes.

**Test.** The tests in `crates/model/src/disk_reserve.rs`, `a_jobs_spills_leave_the_log_its_room` and `a_spill_stops_at_the_disks_reserve`.

**Cost.** One `statvfs` for each write.
