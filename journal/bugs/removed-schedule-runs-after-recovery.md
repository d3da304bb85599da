# A removed schedule ran again after a forced recovery

**Found by.** Reading.

**How it showed.** The recovery lost the removal, and the schedule gave new final results.

**Cause.** Boxes kept a schedule's last setting, but of its removal only that its results must stay.

**Fix.** A removal is a last change like any other, and is repeated. So is a setting that followed it.

**Test.** `a_removed_schedule_stays_removed_unless_it_was_set_again` in `crates/schedule/src/history/lost_changes_tests.rs`.
`a_recovery_takes_back_that_results_are_kept_for_ever` expected the removed schedule to be there without a `--keep`, and now expects it to be gone.

**Cost.** None.
