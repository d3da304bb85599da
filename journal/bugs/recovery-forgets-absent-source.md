# A source that only lost entries knew was not owed while its box was down

**Found by.** An independent tester (a model).

**How it showed.** After a forced recovery, results were final without that box.

**Cause.** The old log had the box's word that it had no folder, and lacked any later `start-feeding`.

**Fix.** `start-feeding` is kept by the boxes, [as withdrawals are](recovery-loses-withdrawal.md). A pusher's first receipt is kept so by its own box, which denies a folder only after it has handed that in.
And once a witness shows that any commit was lost,
every box counts as a source until it denies a folder again.

**Test.** `what_held_results_back_outlives_the_entries_that_a_forced_recovery_loses` in `crates/xorcast/tests/processes/founding.rs`, and
`after_lost_entries_each_box_is_counted_on_until_it_has_denied_a_folder_again` in `crates/catalog/tests/state/results.rs`.

**Cost.** After a recovery that lost commits, a box that stays down needs `stop-feeding` even if it never fed. A pusher's first receipt costs one more sync. An
unannounced pusher is still forgotten if its box loses its disk too, or if the table is lost.
