# A NaN cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** A sagging meter began to write `nan`. It was counted as a reading, and is not below any limit.

**Cause.** A float column took NaN as a value.

**Fix.** A NaN in a file or a write is read as NULL. Stored rows and results keep theirs.

**Test.** `floats_are_the_nearest_one` in `crates/table/tests/values.rs`.

**Cost.** A NaN in a NOT NULL column is a bad row.
