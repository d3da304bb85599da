# PostgreSQL clients that read slowly filled a box

**Found by.** An independent tester (a model).

**How it showed.** Sixty sessions that had stopped reading ordinary rows took a box with a budget of 512 MiB to 946.

**Cause.** Each open answer kept a Parquet reader, with a page and a dictionary for each column, and 1,024 rows of any length.

**Fix.** Two answers at a time decode up to 16 MiB of rows into a file, in batches of about 1 MiB. A client reads from that file.

**Test.** `postgres_clients_that_stop_reading_hold_little_memory` in `crates/xorcast/tests/processes/query_memory.rs`, and
`every_row_comes_once_across_stretches_and_row_groups` in `crates/postgres/src/answer.rs`.

**Cost.** Rows pass through the page cache, and an open answer takes up to 16 MiB more of the disk.
