# Unix times in 32-bit floats of Parquet were taken

**Found by.** An independent tester (a model).

**How it showed.** 10:01:00 was stored as 10:01:40.

**Cause.** Such a float keeps a Unix time only to 128 s, and only columns of whole numbers were checked for lost digits.

**Fix.** Columns of times and dates are checked too.

**Test.** `a_float_that_has_lost_digits_is_no_time` in `crates/table/tests/parquet_values.rs`. Without the fix the time was read.

**Cost.** Nothing measurable.
