# An early receipt in a copied spool was believed

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 9 of 15 rows.

**Cause.** A box that was down goes by a file's time of change, which a copy renews.

**Fix.** A receipt whose two dates disagree then waits for a later one, or for the next close. If it is older than its folder, only a later one ends the wait, and `doctor` names it.

**Test.** `a_receipt_that_was_copied_while_the_box_was_down...` and `the_last_receipt_of_a_copied_spool...` in `crates/spool/src/fast_clocks.rs`.

**Cost.** After a move to a new disk, the newest window may be final a window later. A copy that keeps no dates, or is made while the box runs, still hides a fast clock. So does a `chown`, if the collector then writes nothing for a whole window. Always waiting without an end would strand the last receipt of every `--resend` to a box that is down.
