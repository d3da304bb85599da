# After a forced recovery, a window that a destroyed box had fed could never be final

**Found by.** An independent tester (a model).

**How it showed.** `declare-lost` succeeded, and did not vouch for the box's files.

**Cause.** Their names were forgotten, but their receipts still counted as come, and an operator stands in only for one that has not.

**Fix.** Those receipts are owed again.

**Test.** `crates/catalog/tests/state/receipts.rs`: the end of `a_forced_recovery_leaves_a_file_of_two_windows_unnamed_in_the_first_too`. It was not
run without the fix, but the tester's script was.

**Cost.** Nothing measurable.
