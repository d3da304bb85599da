# After a restore, a join had no result if one of its tables stayed empty

**Found by** reading the code.

**How it showed.** One table had its rows again, and the other was declared lost. The window never ran.

**Cause.** [The fix for empty results](lost-window-of-a-join-gets-an-empty-result.md) asked every table for rows or receipts.

**Fix.** An operator's word will do once collectors have sent another table's rows since the restore. Loads and restored rows do not count, since they may be a forecast.

**Test.** `after_a_restore_a_join_runs_once_one_table_is_sent_again_and_the_other_given_up`.

**Cost.** None.
