# A very wide CSV was refused for the numbers of its first batch

**Found by.** An independent tester (a model).

**How it showed.** A file with 900 padded columns began with numbers like `109,310`. It was refused as ambiguous, though 0.8.0 took it.

**Cause.** The decimal mark was settled by a block of text. Since a batch is bounded by its cells, it was settled by the first batch of that block. So was the point in `12.000`.

**Fix.** While the mark is open, the rest of the block is looked through once, a row at a time.

**Test.** `later_batches_of_a_block_settle_its_marks` in `crates/table/tests/csv_files.rs`.

**Cost.** Such a file's blocks are scanned twice until one shows the mark.
