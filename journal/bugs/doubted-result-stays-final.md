# A doubled result was still served after its first box had left

**Found by.** An independent tester (a model).

**How it showed.** New jobs were refused, but the schedule went on serving 200 of 100 rows as final.

**Cause.** The new [rule for equal files](../equal-files.md) no longer dropped that copy, and so no longer marked the jobs that held both.

**Fix.** They are marked wherever a departure had marked them before.

Under today's rules, one kind of doubt still arose after a file was in a final result: in a table with a key, a later copy of it was withdrawn. The result was
called outdated, and was served as final until the operator answered. The window now notes when that file was listed and doubted, so just the results that hold it are void.
Voiding every result of a window with a doubt would have struck those from before both copies, too.

**Test.** `a_result_is_void_once_a_file_that_it_holds_is_in_doubt_for_the_withdrawal_of_its_copy` in `crates/book/tests/state/lost_input.rs`.

**Cost.** If both files count, the window runs again after `dismiss --keep-rows`.
