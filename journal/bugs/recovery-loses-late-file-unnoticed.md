# A recovery that lost a late file made an outdated result current (open for jobs by hand)

**Found by.** An independent tester (a model).

**How it showed.** A late file had outdated a result. Before a job read it, a forced recovery lost it, and the result was called current.

**Cause.** Only the log knew of the file. Its window's receipts still agree with what is left.

**Fix.** When a schedule's feed tells of such a result, the leader has boxes keep the list of its outdated final results. After a recovery those stay outdated, and `doctor` names them,
until the log's own input outdates them or a backfill replaces them. **A job by hand has no feed, and is still called current.** So is a result whose leader died before a box had the list, or one past a schedule's newest 4,000.

**Test.** `a_result_stays_outdated_until_the_late_file_that_a_recovery_lost_is_back` in `crates/xorcast/tests/processes/founding.rs`. In `crates/schedule/src/history/lost_changes_tests.rs` are two for the rules, and
`known_issue_a_job_by_hand_is_current_again_if_a_recovery_loses_a_late_file`.

**Cost.** One sync on each box when a final result becomes outdated, and one file for each schedule.

**Tried.** Weighed, and not built. A caution for each late file would make its answer wait for a sync on most boxes, and stop it while a quarter or fewer are up.
Calling every result outdated after a lost commit would be false for nearly all, and no rerun would end it.
