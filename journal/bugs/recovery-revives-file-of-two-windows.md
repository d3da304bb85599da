# A forced recovery brought back a withdrawn file that had rows in two windows

**Found by.** An independent tester (a model).

**How it showed.** The first window became final with both files.

**Cause.** Only the last receipt that named the file was forgotten.

**Fix.** Its names are forgotten from its first lost window on.

**Test.** `crates/catalog/tests/state/receipts.rs`: `a_forced_recovery_leaves_a_file_of_two_windows_unnamed_in_the_first_too`. Without the fix the
window was whole.

**Cost.** Nothing measurable.
