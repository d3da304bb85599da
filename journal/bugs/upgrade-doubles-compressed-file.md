# A compressed file of 0.5.0 counts beside its copy (open)

**Found by.** An independent tester (a model).

**How it showed.** After the upgrade, the same content in another packing counted twice in a table without a key.

**Cause.** 0.5.0 kept no digest of the content, and the bytes are gone.

**Fix.** In part. The conversion notes the name, window and number of rows of the newest 32,768 compressed files. A new file with all three is in doubt (`input/src/namesakes.rs`).

**Test.** `tombstones::a_file_with_the_name_and_the_rows_of_a_compressed_one_of_release_0_5_is_in_doubt` of `input`.

**Cost.** Where boxes name their files alike and have as many rows, a late file of a window from before the upgrade needs `dismiss --keep-rows`.

**Open.** A copy under another name (`known_issue_a_compressed_file_of_release_0_5_...`), a grid that 0.6.0 converted, and any copy before the upgrade is finalized, since version 1's rules cannot change.
The tester's script does not finalize, and still fails.
