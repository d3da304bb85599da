# A table that was made again forgot a collector

**Found by.** An independent tester (a model).

**How it showed.** A box had collectors in the table's folder and in `north`. After a drop, a result was final with only the second.

**Cause.** That the folder had held files was known only to the dropped table.

**Fix.** The next table of that name starts with the sources that owed receipts.

**Test.** `crates/catalog/tests/state/sources.rs`: `a_table_that_is_made_again_has_the_sources_that_owed_receipts`. It was written with the fix, and
not run without it.

**Cost.** A source that is no longer wanted needs `stop-feeding`.
