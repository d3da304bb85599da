# `results.NAME` depended on the schedule's format

**Found by.** An independent tester (a model).

**How it showed.** From Parquet, bytes and records could not be read and lists had another text. From CSV, 20000001 was rounded into a column that had
become `REAL`.

**Cause.** Parquet values went through Arrow's casts, and text was not checked when it became a float.

**Fix.** A value of another type goes through the text that CSV has, in both formats, and must come out as the same number.

**Test.** `crates/table/tests/outputs.rs`: `both_formats_give_the_same_table`, `a_value_that_no_longer_fits_its_column_is_not_rounded`.

**Cost.** Floats that are read back from CSV are printed once more.
