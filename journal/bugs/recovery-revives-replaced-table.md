# After a forced recovery, a replaced table went by its old definition (open for jobs by hand)

**Found by** an independent tester (a model).

**How it showed.** A table had been dropped and made again with `version_column`. A recovery lost that, and a schedule's new windows were final with uncorrected readings.

**Cause.** Boxes keep no word of a drop or a creation, and a schedule knew its tables only by name.

**Fix.** A schedule's last setting has its tables' IDs. If the log has another table of that name, the schedule runs no new window, and `doctor` names the table. **Queries, jobs by hand and schedules that are set afterwards still read the old table.**

**Test.** `a_schedule_does_not_run_on_a_table_that_a_lost_history_had_replaced` and `known_issue_a_job_by_hand_reads_a_table_that_a_lost_history_had_replaced` in `crates/schedule/src/history/lost_changes_tests.rs`.

**Cost.** None.

**Tried.** Weighed: repeating the drop. A box may hand it in days later, and it would then delete all that the table has taken since the recovery.
