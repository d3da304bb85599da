# A fill value counted as a temperature

**Found by.** An independent tester (a model).

**How it showed.** With `null = '9.969209968386869e+36'`, netCDF's fill value in a Parquet file was NULL in a `DOUBLE` column, and a value in a `REAL` one.

**Cause.** The marker was compared in 64 bits with the float's shortest text, 9.96921e36.

**Fix.** In a `REAL` column a value is a marker if both round to the same float, unless that is zero or infinite.

**Test.** `a_marker_that_is_spelled_out_in_full_is_known_in_32_bits` in `crates/table/tests/parquet_files.rs`.

**Cost.** None.
