# Whole compressed files were refused, and a cut one was read

**Found by.** An independent tester (a model).

**How it showed.** gzip that was padded with zeros and zstd with a long window were called damaged. A whole gzip file with an empty last cell was
called cut. A pzstd file that ended after announcing a frame was read. `12345,678` was refused.

**Cause.** The libraries' errors were all given one text, and the guesses for plain CSV also ran on files with an end mark.

**Fix.** Each has its own rule in `table/src/read/text.rs`. A comma after four digits is a decimal mark.

**Test.** `crates/table/tests/csv_files.rs`: `compressed_files_are_judged_by_their_own_end_marks`, `a_comma_after_four_digits_is_a_decimal_mark`.

**Cost.** None.
