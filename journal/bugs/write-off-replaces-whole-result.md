# A manifest that was given up left no trace

**Found by.** An independent tester (a model).

**How it showed.** After `dismiss`, a short final result replaced the whole one, and named no box.

**Cause.** The receipts' claims went with the manifest, and their vouchers stayed.

**Fix.** Its sources owe those receipts again, and its rows leave a removal.

**Test.** `the_sources_of_a_manifest_that_is_given_up_owe_their_receipts_again` in `crates/catalog/tests/cluster/sealing.rs`.

**Cost.** It needs cluster version 2.
