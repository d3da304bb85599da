# A file that was sent again lost the rows that had passed 366 days

**Found by.** An independent tester (a model).

**How it showed.** Their window had 20 acknowledged rows, and then a final count of 0.

**Cause.** As in [resent-file-deletes-loaded-history](resent-file-deletes-loaded-history.md).

**Fix.** [The first sound reading is the file](../first-reading.md).

**Test.** `spool::resending::loaded_history_keeps_the_rows_that_a_spool_would_set_aside` of the process tests.

**Cost.** None.
