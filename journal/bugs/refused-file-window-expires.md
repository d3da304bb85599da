# A window expired while a refused file was still owed

**Found by.** An independent tester (a model).

**How it showed.** A receipt named a file with one bad cell. It was mended after the retention, when the other boxes' readings had gone, so the window
stayed provisional.

**Cause.** Refused files were left out of what a source owes, though they need a person and so take longest. The refusal itself was also forgotten
when the window in which the file had come expired, and `dismiss` then did nothing.

**Fix.** A refused file that a receipt names is owed like any other, until it is dismissed. Its refusal is remembered for as long as a window
waits for it. A window whose refused rows are in doubt is kept too.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_window_outlasts_its_retention_while_a_file_that_its_receipt_names_is_refused`. Without the fix,
the window was not spared. `mending.rs`: `a_refusal_is_remembered_for_as_long_as_a_window_waits_for_its_file` and
`a_window_with_rows_in_doubt_is_kept_past_its_retention`, which both failed without it.

**Cost.** Windows with refused files stay on the disks until an operator acts, within the limits of any owed window.
