# A repeated load moved old rows by two hours

**Found by.** An independent tester (a model).

**How it showed.** The table had an added column, and then got a `time_zone` for later files.

**Cause.** A file with an added column was read anew, by all present options, after any `ALTER`.

**Fix.** [The first sound reading is the file](../first-reading.md). Only the columns are the present ones.

**Test.** `spool::resending::an_added_column_brings_no_later_option_with_it` of the process tests.

**Cost.** None.
