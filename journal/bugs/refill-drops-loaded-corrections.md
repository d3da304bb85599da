# A refill undid loaded corrections

**Found by.** An independent tester (a model).

**How it showed.** A collector filled an expired window again, and its final result lost a correction that had been loaded.

**Cause.** Only receipts and a count of rows were asked for, and a load has no receipt.

**Fix.** In a table that has had loads, or lacks a stopped source, the window needs the digest of all its earlier files, less those withdrawn.

**Test.** `crates/book/tests/state/refills.rs`: `a_refill_needs_the_files_that_had_been_loaded`.

**Cost.** In such a table, a refill with other files needs a backfill, even if the load was for another window.
