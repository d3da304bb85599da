# A receipt that named a withdrawn file left the share at 0

**Found by.** An independent tester (a model).

**How it showed.** A lost file of two windows was withdrawn after the first receipt. The second window was then final with 10 of 900 rows, and a share
of 0.

**Cause.** The file was struck off only in the windows that awaited it then.

**Fix.** A receipt that names a withdrawn file strikes it off too.

**Test.** `crates/catalog/tests/state/withdrawals.rs`: `a_window_whose_receipt_names_a_file_after_its_withdrawal_has_given_that_up`. Nothing was given
up before.

**Cost.** Nothing measurable.
