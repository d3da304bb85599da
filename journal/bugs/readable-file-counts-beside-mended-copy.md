# A refused file that became readable counted beside its mended copy

**Found by.** Reading.

**How it showed.** Without a key, its rows counted twice in a final result, unless it had been dismissed.

**Cause.** Only a dismissal left a mark.

**Fix.** Content that was refused is in doubt if its source, or a load, has since brought another file of its windows (`input/src/mended_copy.rs`). Files that one receipt named together, that one definition refused, or that reach into a later window are no such copies.

**Test.** `tombstones::a_refused_file_that_can_be_read_after_all_waits_if_a_mended_copy_may_have_come` of `input`.

**Failed attempt.** The first rule asked only at delivery, so a file that was moved back before its receipt stayed in doubt, as an independent tester (a model) showed.
A file now keeps its possible copies as a fact, and a first receipt that names them all ends the doubt: `tombstones::a_receipt_that_names_a_returned_file_with_all_later_ones_ends_its_doubt`.
