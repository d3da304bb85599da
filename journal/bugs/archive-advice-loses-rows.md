# A refusal said that a file counted twice when it was the only listing

**Found by.** An independent tester (a model).

**How it showed.** After a restart, a box took an archive's compressed copies first, and refused the originals. The operator withdrew the copies as
told, and the windows became final and empty.

**Cause.** The box refuses whichever of two twins comes second, and the advice knew only of the usual order.

**Fix.** A file is no longer refused for a twin that nobody has vouched for, from a folder that may be an archive. Both are listed, and the twin gives
way as soon as the other folder is known to be a collector's. Until then, or if the twin has further rows, their windows wait for an operator. Changing only the
advice was tried first, and left the loss to whoever overlooked it.

**Test.** `crates/catalog/tests/state/archives.rs`: `the_original_counts_and_its_archived_copy_does_not_in_any_order`, and the two after it.
`an_original_takes_the_place_of_its_compressed_copy_that_came_first` in `crates/xorcast/tests/processes/spool/duplicates.rs`.

**Cost.** Before the first receipt of a collector in a subfolder that nobody has announced, a provisional result may have both twins:
`known_issue_a_compressed_copy_counts_in_provisional_results_until_its_collectors_folder_is_known`. Refusing the second there would bring the loss back.
