# A forced recovery brought a withdrawn file back into a final result

**Found by.** An independent tester (a model).

**How it showed.** The voters went back to before a withdrawal. The mended file was sent again, and after `dismiss` a final result had both files.

**Cause.** The old log still had the wrong file and the receipt that named it. Only too few rows were guarded against, and a mended file of the same
size was not noticed at all.

**Fix.** When a window's input is found to be lost, its files count only once a receipt names them again. A restored result that read as much as an
earlier final one also marks its window. Until `dismiss`, an export of such a window needs equal bytes too. A table without receipts needed
[more](recovery-loses-withdrawal.md).

**Test.** `a_file_whose_withdrawal_went_in_a_forced_recovery_is_in_no_final_result` in `crates/catalog/tests/state/results.rs`. Without the fix the
window was whole.

**Cost.** All of the window's receipts must be sent again, as the manual already asked.

**Tried.** Dropping the window's files was weighed. Their collectors may no longer have them.
