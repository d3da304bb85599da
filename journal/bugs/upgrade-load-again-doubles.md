# A file of 0.3.0 counted twice if its rows now fell into other windows

**Found by.** An independent tester (a model).

**How it showed.** A Parquet file whose times 0.3.0 had shifted was spooled again, and 10 rows became 20.

**Cause.** Such a file was taken for half listed, so the new windows were added to the old.

**Fix.** If any of its old listings differs from the new reading, all are withdrawn.

**Test.** `crates/catalog/tests/state/repeats.rs`: `a_file_of_0_3_0_whose_rows_now_fall_into_other_windows_counts_once_when_it_comes_again`. It was
written with the fix, and not run without it.

**Cost.** Nothing measurable.
