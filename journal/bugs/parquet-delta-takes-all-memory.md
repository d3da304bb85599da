# Shared prefixes and large pages still took all memory

**Found by.** An independent tester (a model).

**How it showed.** A Parquet file of 2 kB in DELTA_BYTE_ARRAY, or one with 24 pages of 48 MB, killed a box of 512 MiB at each start.

**Cause.** Batches were sized from the footer, which gives only the encoded bytes of a whole column.

**Fix.** The page headers of large columns are read first, and texts with shared prefixes are measured by decoding them. The batch is the largest
whose worst run of rows fits. Where columns take turns, texts are copied out of their pages.

**Test.** `crates/table/tests/parquet_memory.rs`.

**Cost.** A column with shared prefixes is decoded twice. Very large pages that take turns are inflated once for each slab of rows.
