# A failed disk raised no alert unless its box voted

**Found by.** An independent tester (a model).

**How it showed.** A box's file system was aborted. `xorcast_disk_failing` stayed 0, and `doctor` said `ok disks`.

**Cause.** Only writes to the log counted.

**Fix.** A failed write or listing of packs counts too, and a disk without inodes has 0 bytes free.

**Test.** `a_disk_is_failing_from_a_failed_write_until_the_next_good_one` in `crates/vault/tests/vault/confirm.rs`.

**Cost.** Nothing measurable.
