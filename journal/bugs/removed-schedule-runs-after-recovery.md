# A removed schedule ran again after a forced recovery

**Found by.** Reading.

**How it showed.** The recovery lost the removal, and the schedule gave new final results.

**Cause.** Boxes kept a schedule's last setting, but of its removal only that its results must stay.

**Fix.** The last word on each name is repeated, be it a setting or a removal, and whether or not the log has the schedule. A setting comes with its rank, so the order of handing in does not matter,
and with its tables' IDs, so it never runs on another table of the same name. `doctor` names one that does not fit.

**Test.** `a_recovery_gives_the_schedules_of_the_lost_history_in_whatever_order_they_are_handed_in` and `a_lost_schedule_of_a_lost_table_is_named_until_it_is_set_or_removed` in `crates/schedule/src/history/lost_changes_tests.rs`.

**Cost.** None.

**Tried.** Repeating only the removal. An independent tester (a model) showed that a schedule which had been replaced under a new name then ran under neither (`recovery-loses-both-names-of-a-schedule`).
The first version of the fix took a lost first job of such a schedule for a sign of lost input, so queries of whole windows were refused. A new schedule runs without new input (`the_lost_first_job_of_a_lost_schedule_runs_again_and_puts_no_input_in_doubt`).
