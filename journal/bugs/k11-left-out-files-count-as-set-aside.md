# Files that were left out counted as set aside

**Found by.** The simulator, and then an independent tester (a model).

**How it showed.** A job read 13 files with one bad row each, and its `set_aside_rows` was 24.

**Cause.** A window sums those rows by segment, so a single file's could not be taken off.

**Fix.** From cluster version 2 on, the scheduler counts those of the files that it leaves out, and the pin takes them off.

**Test.** The oracle of `xorcast-sim --service` checks the figure. It has no test of its own.

**Cost.** A walk over the window's files, for a job that leaves single ones out.
