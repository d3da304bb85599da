# The reference run over a job's export shifted its times again

**Found by.** An independent tester (a model).

**How it showed.** `audit verify` failed on a right job, over a table with `interval_end_seconds` and `repeated_hour`, whose export was one file.

**Cause.** The command adds an option for a table of one file, and an export was known only by the whole definition.

**Fix.** An export is known by its table's name and columns. Options say only how files are read.

**Test.** `crates/table/tests/parquet_files.rs`: `a_tables_options_are_not_applied_to_its_own_stored_rows`.

**Cost.** None.
