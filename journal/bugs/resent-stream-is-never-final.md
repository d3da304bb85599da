# A stream's window stayed provisional after a forced recovery

**Found by.** An independent tester (a model).

**How it showed.** It had "a file that no receipt names", whatever the operator declared.

**Cause.** The recovery made its files unnamed, and a stream's receipt names none.

**Fix.** `dismiss --keep-rows` keeps them. It stays with an operator, since the recovery may have lost a withdrawal.

**Test.** `spool::operators::a_file_that_no_receipt_can_name_any_more_is_kept_on_an_operators_word` of the process tests.

**Cost.** None.
