# A fast meter's windows could not become final after a re-imaging

**Found by.** An independent tester (a model).

**How it showed.** Only `withdraw` helped, and that emptied earlier windows.

**Cause.** No command could stand in for a line that a receipt lacks.

**Fix.** `dismiss --keep-rows` keeps a file that some receipt has named. Any other needs `--file`.

**Test.** `spool::operators::a_file_that_no_receipt_can_name_any_more_is_kept_on_an_operators_word` of the process tests.

**Cost.** None.
