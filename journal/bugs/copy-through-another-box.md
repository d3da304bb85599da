# A file that came again through another box was final twice

**Found by.** Reading.

**How it showed.** A window was final. Its file and receipt then came through a second box, and the next final result had 20 of 10 rows.

**Cause.** A file is known by its box, and nothing looked at the others until one left.

**Fix.** A file that equals one of another box, and comes after a result was final without it, [waits for an operator](../equal-files.md).
**Open:** if both boxes vouch before any result is final, both count until one of the sources ends. That page shows why no box can tell.

**Test.** `a_file_that_comes_again_through_another_box_is_not_final_twice` in `crates/xorcast/tests/processes/spool/duplicates.rs`, and
`crates/catalog/tests/state/equal_files.rs`. What is left is `known_issue_a_copy_counts_twice_while_two_boxes_vouch_for_it_and_no_result_was_final_before` there.

**Cost.** About 0.1 ms for each file on 400 boxes.
