# A copy of a file with a NaN counted twice across an upgrade

**Found by.** An independent tester (a model), in a fix that was not yet released.

**How it showed.** 0.8.0 took a file with one NaN. After the upgrade its rows came again with other line ends, and were not held in doubt.

**Cause.** The log keeps a digest of a file's rows, which must never change. It did when a NaN came to be read as NULL.

**Fix.** The reader shows each batch with its NaNs to the digest, and stores it without.

**Test.** `a_nan_is_stored_as_null_and_digested_as_it_was_before_that` in `crates/query/src/files.rs`.

**Cost.** As in 0.8.0, a file with a NaN and one with an empty cell there do not have the same rows. One more pass over the floats of a table without a key.
