# A file counted twice if it came through another box before the log knew that its own had left

**Found by.** An independent tester (a model).

**How it showed.** `drain` returned, and the collector at once sent its outbox through the next box. The final result had 20 of 10 rows, for good.

**Cause.** The leader told the log of departures every 5 s, and that entry did not look at copies that had come before it.

**Fix.** It looks four times a second. And the entry makes each file count once that another box got after the departed one's last delivery. The jobs
that had both are marked, as by a withdrawal.

**Test.** `crates/catalog/tests/state/departed.rs`: `a_copy_that_came_before_the_box_had_left_counts_once_from_then_on`, which had every row twice.

**Cost.** Until the first box has left, both copies are listed. [A later rule](../equal-files.md) leaves a copy to the operator unless a result was final before it
came, so the test now has receipts and a final job.

**Tried.** Merging all equal files at a departure was weighed. Two boxes that feed side by side may rightly have the same bytes, and a drain must not
take rows from them.

**Second reading.** A second reader (a model) found that change of the test justified. Without a final result, the old test asked for the guess that
[dropped a neighbour's rows](drain-drops-neighbours-rows.md). Its assertions are unchanged, and `equal_files.rs` tests that the other case waits.
