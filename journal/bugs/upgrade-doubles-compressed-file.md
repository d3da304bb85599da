# A compressed file of 0.5.0 counts beside its copy (open)

**Found by.** An independent tester (a model).

**How it showed.** After the upgrade, the same content in another packing counted twice in a table without a key.

**Cause.** 0.5.0 kept no digest of the content, and the bytes are gone.

**Fix.** None. Doubting by name and counts of rows would hold back every box's files, as those are alike. Comparing stored objects needs a new rule, which cannot hold before the upgrade is finalized.

**Test.** `tombstones::known_issue_a_compressed_file_of_release_0_5_counts_beside_a_copy_in_another_packing` of `input`.

**Cost.** It lasts until those windows expire.
