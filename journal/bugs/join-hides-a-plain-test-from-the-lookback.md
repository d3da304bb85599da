# A join hid a plain test from the lookback

**Found by.** An independent tester (a model).

**How it showed.** `--lookback 900` was taken for a test of two hours, and a final peak was 80 kW for 185.

**Cause.** The start of a bucket or of a column of results was booked on the first table below the filter.

**Fix.** A time keeps the scans that it is of, through buckets, unions and tables of results.

**Test.** `a_start_counts_for_the_tables_that_its_time_is_of` in `crates/query/src/sql/local/tests.rs`.

**Cost.** None.
