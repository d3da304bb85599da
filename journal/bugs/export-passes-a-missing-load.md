# `export` writes a window that awaits a load

**Found by** an independent tester (a model): `export-passes-a-missing-load`. It wrote 3 of 6 rows without `--provisional`, as 0.6.0 does.

**Cause.** A query over such a window is answered, and only marked. `export` prints that notice and goes on.

**Open.** No fix was tried, and no test shows it. It takes no row out of an earlier file.
