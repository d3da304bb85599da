# Small Parquet writes filled a box

**Found by.** An independent tester (a model).

**How it showed.** Eight bodies of 4 kB, each with eight rows of 14 MiB, took a box past twice its budget.

**Cause.** A write could have the pages and the long rows of a file. And the file that a box makes of its writes was encoded 1,024 rows at a time, however long.
By reading, that also made pages over the reader's limit, so answered rows were set aside.

**Fix.** A write may have 32 MiB of open pages, and 16 MiB of long rows. Stored rows are encoded 4 MiB at a time.

**Test.** `crates/table/tests/writes.rs`: `parquet_may_not_inflate_to_many_long_rows` and `many_long_rows_make_a_file_that_can_be_read`.

**Cost.** Such writes get 413.
