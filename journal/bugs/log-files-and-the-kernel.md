# The log's files trusted the kernel too far

**Found by.** Reading.

**How it showed.** None of the three was seen on a real box.

**Cause.** A bad sector gives `EIO`, which kept a box from starting or voting. A write whose future was dropped could land after the next. After a
failed sync Linux takes the pages for written, so a restarted voter could acknowledge entries that were only in memory.

**Fix.** A file reads as ending before a bad sector. `RealDisk` orders the operations on one name. A log is written again in place before it is used.

**Test.** `a_bad_sector_is_damage_like_any_other` in `crates/catalog/tests/cluster/disks.rs`, and
`a_change_that_was_dropped_never_lands_after_the_next` in `crates/store/tests/contract.rs`. No test makes a real sync fail.

**Cost.** A start writes the log once, as before.
