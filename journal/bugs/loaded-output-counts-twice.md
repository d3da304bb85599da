# An output that was loaded again after ADD COLUMN counted twice

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** 6 rows of 3, in a final result.

**Cause.** `--values as_in_queries` turned the file into Parquet, which had the table's definition in it. The load was known by that copy's digest.

**Fix.** There is no copy. The user's file is staged as any other, and read by the table's definition less the options that say how a file is spelled.

**Test.** `tests/streams/ways_in_check.py`: `test_an_output_has_its_own_digest_and_the_guards_of_a_file`.
An older test expected the same bytes to count again under the other `--values`. They are now refused.

**Cost.** An output that 0.8.0 loaded is listed under the copy's digest. Loaded again, it is known by its rows, and its windows are in doubt.
