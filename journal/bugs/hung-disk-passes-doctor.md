# A box whose disk hung looked well, unless it voted

**Found by.** An independent tester (a model).

**How it showed.** With its disk frozen for a minute, `doctor` said `ok disks`, and `/ready` succeeded.

**Cause.** Only a voter's log timed its writes. Others noticed only errors.

**Fix.** The disk itself times every change. One that takes over 10 s, and a second more for each megabyte, counts as failing until it ends.

**Test.** `a_change_that_hangs_makes_the_disk_stuck_until_it_ends` in `crates/store/tests/contract.rs`. With the check undone, the disk never
counted as stuck.

**Cost.** Nothing measurable.
