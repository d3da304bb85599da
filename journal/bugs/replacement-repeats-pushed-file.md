# A pushed file counted twice when its box came back under the old name

**Found by.** An independent tester (a model).

**How it showed.** The box was revoked, and its file was pushed to another. Pushed again to the replacement, it gave 200 of 100 rows.

**Cause.** The first box's record had no listing left, so the file was listed anew beside the heir's.

**Fix.** The window [waits for an operator](../equal-files.md). Taking the file back from the heir was tried first, and undone: it also dropped a neighbour's equal
push in a window that the old file had never been in.

**Test.** `crates/catalog/tests/state/departed.rs`: `a_pushed_file_that_comes_again_to_its_returned_box_waits_beside_the_heirs`.

**Cost.** One command by the operator.
