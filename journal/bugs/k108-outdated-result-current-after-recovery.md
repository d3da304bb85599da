# An outdated result was current again after a forced recovery (open for one file that outdates thousands)

**Found by.** A review of the manual, which said so. It was left over from [an earlier fix](recovery-loses-late-file-unnoticed.md).

**How it showed.** A recovery lost a late file. At `confirm` its window's result was called current, if it was not among the newest 4,000 outdated ones, or if the voters were lost within a second of the file's answer.

**Cause.** Every box was sent a schedule's whole list, which had to be cut, and no answer waited for that.

**Fix.** From cluster version 4 on, the list goes in pages of 1,024 windows, and only those that have changed. For each window the last word holds.
A file that reaches a final result is answered once one of three boxes that do not vote has its page, as one such box witnesses the entry itself. Files that come together share a word.

**Test.** `crates/catalog/tests/cluster/late_files.rs`, and `a_recovery_keeps_any_number_of_results_outdated_and_goes_by_the_last_word_on_each` in `crates/book/tests/state/long_chains.rs`.

**Cost.** A window's first late file waits for one round trip and a sync, and so do files in its batch. If those three disks hang, that is a second. A box keeps a file for each page.

**Open.** An entry reviews about 1,800 results, and fewer with a long lookback. Boxes hear of the rest seconds later: `known_issue_boxes_hear_only_later_of_some_results_that_one_file_outdates_by_the_thousand`.
`doctor` then names the first window, and sending that file again outdates them all.

**Tried.** Weighed, and not built: to list every result whose review is put off. An expiry below a long lookback puts off thousands that stay current, so all boxes would get pages in every window, and a recovery would leave sound results outdated for good.
