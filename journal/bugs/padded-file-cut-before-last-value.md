# A padded file that was cut before its last value was taken

**Found by.** An independent tester (a model).

**How it showed.** Its last reading was NULL.

**Cause.** The cell had a space, and so did not look empty.

**Fix.** Spaces do not count.

**Test.** `crates/table/tests/guesses.rs`: `a_padded_file_that_is_cut_before_its_last_value_is_refused`.

**Cost.** None.
