# The upgrade took files from folders that 0.3.0 had left alone

**Found by.** An independent tester (a model).

**How it showed.** A collector kept compressed copies in a folder inside its table's. After the upgrade they were taken and removed, and a final
result was doubled.

**Cause.** Every such folder had become a source.

**Fix.** At its first start after 0.3.0, a box marks each such folder that has files, under `.left-alone/`. A marked folder is no source. `doctor`
names one that gets a receipt.

**Test.** `crates/xorcast/tests/processes/spool/old_folders.rs`.

**Cost.** None.
