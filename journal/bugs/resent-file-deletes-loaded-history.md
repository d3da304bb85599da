# A loaded file lost its old rows when its collector sent it again

**Found by.** An independent tester (a model).

**How it showed.** 364 of 730 acknowledged rows were gone, and their windows were final.

**Cause.** The spool set rows aside for their age, and so flawed the file. Its next entry then took back every window that it lacked.

**Fix.** [The first sound reading is the file](../first-reading.md).

**Test.** `spool::resending::loaded_history_keeps_the_rows_that_a_spool_would_set_aside` of the process tests.

**Cost.** A file with rows to set aside costs one more read of the log.
