# Parquet files that were joined were read as their first part

**Found by.** An independent tester (a model).

**How it showed.** A collector appended each minute's Parquet to one file. The final result had 100 of 1,500 rows.

**Cause.** The last footer's offsets point into the first part, whose chunks had the same sizes.

**Fix.** If the footer leaves bytes unexplained, the file is searched for the start of a further part, and is refused if it has one.

**Test.** `files_that_were_joined_are_refused` in `crates/table/tests/parquet_values.rs`.

**Cost.** Nothing measurable.
