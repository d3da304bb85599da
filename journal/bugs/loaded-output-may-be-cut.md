# A cut output was loaded

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** 1250 was stored as 12, in a table with `require_line_end`.

**Cause.** The guards saw only [the Parquet copy](loaded-output-counts-twice.md), which was made without any of the table's options.

**Fix.** There is no copy, and the options that guard stay.

**Test.** `tests/streams/ways_in_check.py`: `test_an_output_has_its_own_digest_and_the_guards_of_a_file`.

**Cost.** None.
