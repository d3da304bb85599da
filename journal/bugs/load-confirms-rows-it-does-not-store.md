# A repeated load confirmed rows that it did not store

**Found by.** An independent tester (a model).

**How it showed.** It printed 200 rows, and the table had 196.

**Cause.** The box reported its new reading, which the log had dropped.

**Fix.** [The first sound reading is the file](../first-reading.md). The repeat prints 196, with its warning.

**Test.** `spool::resending::options_for_later_files_neither_refuse_an_earlier_one_nor_add_to_it` of the process tests.

**Cost.** None.
