# A Parquet row changed when it was set aside and sent back

**Found by.** An independent tester (a model).

**How it showed.** Under a format of year, day and month, its day and month were swapped. A float of 32 bits became another `DOUBLE`.

**Cause.** The line had dates in ISO 8601, and the digits of the narrow float.

**Fix.** For such a table the line names the month. A float is spelt as the table would have stored it.

**Test.** `crates/table/tests/guesses.rs`: `a_parquet_row_that_is_set_aside_reads_back_as_it_was`.

**Cost.** None.
