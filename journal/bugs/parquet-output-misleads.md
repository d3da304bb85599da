# Parquet output did not say what CSV output did

**Found by.** An independent tester (a model).

**How it showed.** Timestamps were marked as local, and moved by an hour when read back. Two columns had one name. A list of intervals was bare
integers, or failed.

**Cause.** The writer passed Arrow's types and names on, and looked only at the outermost type.

**Fix.** Every timestamp is marked as UTC, a name that is taken gets a number, and a value that holds an interval at any depth is its text.

**Test.** `crates/table/tests/outputs.rs`: `parquet_marks_its_times_as_utc_and_has_no_name_twice`, `both_formats_give_the_same_table`.

**Cost.** Such outputs have other bytes than before, and data frames now read their times with a zone.
