# Withdrawing a flawed file expired its window

**Found by.** An independent tester (a model).

**How it showed.** The mended file came 12 s later, when every source's readings had gone.

**Cause.** Only the doubt had kept the window past its retention.

**Fix.** A withdrawal starts the retention of the file's windows again.

**Test.** `withdrawals::a_withdrawal_leaves_a_whole_retention_for_the_mended_file` of `input`.

**Cost.** Those windows are kept for one more retention.
