# A forced recovery ended the warnings of an alert that it had lost

**Found by.** An independent tester (a model).

**How it showed.** Ten seconds after a recovery that lost a table of the alert, both receivers got an all-clear for feeders at twice their rating. After a restore, a receiver's warnings were not taken up if the alert had been set again, or if an island had raised them.

**Cause.** An alert that the log lacks was taken for one that an operator had removed, and one that is set again for another alert.

**Fix.** A box marks the warnings of a lost history as orphans, and so does the leader with those from a receiver. They stay, with the reason, until an alert of that name adopts them or an operator dismisses them. An island's are taken from a receiver only while no segment is away.

**Test.** `the_warnings_of_an_alert_that_a_recovery_has_lost_stay_until_it_is_set_again` in `crates/warn/tests/levels/boards.rs`, and the last two in `receivers.rs` there. That a box marks them is in `the_warning_of_an_alert_that_a_forced_recovery_has_lost_is_in_the_first_backup` in `crates/xorcast/tests/processes/founding.rs`.

**Cost.** If the alert is set again with another key, its old warnings must be dismissed.
