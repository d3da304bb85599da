# Copies in an archive folder could still become final

**Found by.** An independent tester (a model).

**How it showed.** A copy that was joined or reordered counted again. So did a compressed copy, after its table had gained a column or its original
was withdrawn. After `stop-feeding` for the folder, the result was final with those rows.

**Cause.** Copies were known by their chunks, and these have others. No receipt names a copy, but an operator's word stood in for one.

**Fix.** One rule, whatever the contents: `declare-lost` and `stop-feeding` do not vouch for the files of a folder beside another, until it is known
to be a collector's. It is once its receipt has named a file of its own, or `start-feeding` has named it. The refusal names a file and both cures.

**Test.** `no_operator_vouches_unawares_for_the_copies_in_an_archive_folder` in `crates/xorcast/tests/processes/spool/duplicates.rs`. Without the fix
`stop-feeding` succeeded.

**Cost.** Such copies count in provisional results until they are withdrawn:
`known_issue_joined_copies_in_an_archive_folder_count_in_provisional_results`.

**Tried.** Weighed: leaving a folder's files alone until its first receipt would keep provisional results right too. But the manual promises a second
collector that its files are taken at once, and until that receipt only their rows tell it from an archive.

**Second reading.** A second reader (a model) had only this entry, not the tester's script. That no such copy is in a final result is promised. That none is in a
provisional one is not: a folder is a source, a file with other bytes is another file, and a provisional result is exact for its pinned input. It is
a wrong figure for a forecaster all the same, and so belongs among the known issues.
