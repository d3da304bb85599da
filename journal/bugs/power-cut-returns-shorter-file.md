# After a power cut a file came back shorter, and counted twice

**Found by.** An independent tester (a model).

**How it showed.** A collector did not sync a file. The box acknowledged its 1,000 rows, and after a power cut found it again with 600. The result had
1,600.

**Cause.** Neither the file nor its removal was synced, and a file is known by its bytes.

**Fix.** The box syncs a file while it stores it, before the listing.

**Test.** `crates/node/tests/node/spool_syncs.rs`.

**Cost.** One sync for each file, which is free if the collector has done it.
