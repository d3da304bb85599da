# A Parquet footer aborted a box, or filled its memory

**Found by.** An independent tester (a model).

**How it showed.** 50,000 nested groups overflowed the stack, from a spool at every start. 300,000 columns took over 1 GiB.

**Cause.** The library decodes any footer, recursively.

**Fix.** `parquet_footer.rs` walks the footer first, and bounds its depth and what it becomes. The library reads known fields whatever type they are marked with, so those types are checked, and it is handed the schema that was measured.

**Test.** `crates/table/tests/parquet_footers.rs`.

**Cost.** The footer is read twice. A file may have about 200,000 columns, counted in every row group.
