# A removed schedule runs again after a forced recovery (open)

**Found by.** Reading.

**How it showed.** The recovery lost the removal, and the schedule gave new final results.

**Cause.** Boxes keep a schedule's last setting, but of its removal only that its results must stay.

**Fix.** None. Remove it again.

**Test.** `known_issue_a_schedule_runs_again_if_a_recovery_loses_its_removal` in `crates/schedule/src/history/lost_changes_tests.rs`.

**Tried.** Repeating the removal, like any last change. An independent tester (a model) showed that a schedule which had been replaced under a new name then ran under neither,
since a lost schedule is not made again. So it was undone. A fix must repeat both.
