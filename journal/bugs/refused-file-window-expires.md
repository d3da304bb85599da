# A window expired while a refused file was still owed

**Found by.** An independent tester (a model).

**How it showed.** A receipt named a file with one bad cell. It was mended after the retention, when the other boxes' readings had gone, so the window
stayed provisional.

**Cause.** Refused files were left out of what a source owes, though they need a person and so take longest.

**Fix.** A refused file that a receipt names is owed like any other, until it is dismissed.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_window_outlasts_its_retention_while_a_file_that_its_receipt_names_is_refused`. Without the fix,
the window was not spared.

**Cost.** Windows with refused files stay on the disks until an operator acts, within the limits of any owed window.
