# A restore succeeded with objects that were gone

**Found by.** An independent tester (a model).

**How it showed.** Boxes were re-imaged one by one during a slow restore.

**Cause.** No survey sees an object before the log lists it.

**Fix.** The restore goes over its batches until one pass finds them all readable.

**Test.** `a_restore_stores_again_what_the_grid_has_lost_meanwhile` in `crates/node/tests/node/backups.rs`.

**Cost.** One more request for each batch.
