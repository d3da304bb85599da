# Results stayed written off, whatever their table

**Found by** an independent tester (a model), by reading.

**How it showed.** After a write-off of one table, backups and `doctor` passed over any table's unreadable results, even if their disks had come back and gone again.

**Cause.** `write_off_results` ignored the table, and nothing took a mark away.

**Fix.** A result of other tables is left alone. One that reads no table with windows goes with any. Each survey unmarks what it can read. At first it went by its own findings, which may be from before the loss, and so undid a write-off at once.

**Test.** `a_write_off_of_one_table_leaves_the_results_of_another_missed` and `a_result_that_can_be_read_again_is_no_longer_written_off`.

**Cost.** One entry of the log when results return.
