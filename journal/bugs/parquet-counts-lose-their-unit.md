# Periods and durations in Parquet were read as raw counts

**Found by.** Reading.

**How it showed.** pandas' period 2027-01 became the text `684`. A duration became a number in whatever unit its writer had used.

**Cause.** Parquet stores both as plain integers. Only the Arrow schema in the footer says what they are, and the reader ignored it.

**Fix.** That schema is read too. Durations and periods are refused. Arrow's dates and times that are stored as plain counts are read with their unit.

**Test.** `a_count_that_the_writer_gave_a_unit_is_no_number` in `crates/table/tests/parquet_values.rs`. Without the fix it read 684.

**Cost.** A table that took such a column as a number now refuses the file.
