# A read error was blamed on the file

**Found by.** An independent tester (a model), on a disk that failed some reads.

**Cause.** Three places took any failed read for a bad file: the hashing of a push, the spool, and the Parquet library's errors, which differ only in their text.

**Fix.** They give `unavailable`. The spool tries for two minutes and then sets the file aside, since a bad sector would otherwise hold up all later receipts.

**Test.** `crates/node/tests/node/spool_syncs.rs`, and one in `crates/table/src/read/parquet.rs`.
