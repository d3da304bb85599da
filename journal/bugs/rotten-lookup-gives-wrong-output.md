# A rotten lookup table gave wrong sums for good

**Found by.** An independent tester (a model).

**How it showed.** 14 flipped bits in the lookup table that one box kept on its disk made every later job commit a wrong output. `doctor` named nothing.

**Cause.** Scratch files had no checksums.

**Fix.** Every read from a scratch file is [checked](../checked-files.md). The task fails and moves, the box builds the lookup anew, and `doctor` names the disk.

**Test.** `damaged_disks.rs` in `crates/xorcast/tests/processes`, and those in `crates/model/src/checked.rs`. On 0.8.0 the first fails only at `doctor`: its bits did not change the sum there, as the script's do.

**Cost.** A thousandth of what is on the disk stays in memory. A search of a lookup on disk reads whole pages of 4 KiB.
