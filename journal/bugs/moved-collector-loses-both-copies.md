# Following `doctor` withdrew both a copy and its original

**Found by.** An independent tester (a model).

**How it showed.** The final result had 5 of 15 rows.

**Cause.** Both had the same advice, and `withdraw` took the last without a word.

**Fix.** The log notes which came first. The last copy goes only with `--last-copy`.

**Test.** `spool::operators::a_copy_is_told_from_its_original_and_both_go_only_on_request` of the process tests.

**Cost.** None.
