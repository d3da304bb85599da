# A refused file that became readable counted beside its mended copy

**Found by.** Reading.

**How it showed.** Without a key, its rows counted twice in a final result, unless it had been dismissed.

**Cause.** Only a dismissal left a mark.

**Fix.** Content that was refused is in doubt if its source, or a load, has since brought another file of its windows (`input/src/mended_copy.rs`). Files that one receipt named together, that one definition refused, or that reach into a later window are no such copies.

**Test.** `tombstones::a_refused_file_that_can_be_read_after_all_waits_if_a_mended_copy_may_have_come` of `input`.

**Cost.** A file that is sent again before its receipt, and after a fellow, needs `dismiss --keep-rows`.

**Open.** That cost hits sound use, as an independent tester (a model) showed: `tombstones::known_issue_a_refused_file_that_returns_before_its_receipt_...`. A first receipt that names both
should end the doubt. That needs each file's possible copies as a stored fact, and was not tried.
