# A recovery that loses a late file makes an outdated result current (open)

**Found by.** An independent tester (a model).

**How it showed.** A late file had outdated a result. Before a job read it, a forced recovery lost it, and the result was called current.

**Cause.** Only the log knew of the file. Its window's receipts still agree with what is left.

**Fix.** None. The manual says to send lost files again, which outdates the result.

**Test.** `known_issue_a_result_is_current_again_if_a_recovery_loses_a_late_file_that_no_job_had_read` in `crates/schedule/src/history/lost_changes_tests.rs`.

**Tried.** Weighed, and not built. A caution for each late file would make its answer wait for a sync on most boxes, and stop it while a quarter or fewer are up.
Calling every result outdated after a lost commit would be false for nearly all, and no rerun would end it.
