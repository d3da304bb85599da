# Withdrawing a refused compressed file left its copy

**Found by.** The histories of real rows, seed 75514.

**How it showed.** A copy in another packing stayed in final results.

**Cause.** Only a whole reading gave the digest of the content.

**Fix.** A box also hashes the content of a file that it refuses, and withdrawals and dismissals go by that.

**Test.** `tombstones::withdrawing_a_refused_file_reaches_its_content_in_any_packing` of `input`.

**Cost.** A refused file is unpacked once more, up to 1 GiB.

**Open.** A file that only a receipt names has no known content. Its source's file of the same name, but for the packing's ending, is put in doubt (`input/src/namesakes.rs`).
A copy of another name or source stays (`known_issue_withdrawing_a_compressed_file_that_never_came_...`): the log is then the same as if it were any other file.
