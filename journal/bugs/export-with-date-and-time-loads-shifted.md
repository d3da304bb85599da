# An export with a date and a time loaded one interval late

**Found by.** An independent tester (a model).

**How it showed.** The last reading counted twice.

**Cause.** The stored date and time, which end the interval, went before the stored timestamp. But nothing was taken off, as the file was our own.

**Fix.** In our own Parquet the timestamp goes first. If the file has only a date and a time that the table stores, the interval is taken off.

**Test.** `crates/table/tests/guesses.rs`: `our_own_parquet_loads_back_with_the_date_and_time_that_ended_each_interval`.

**Cost.** None.
