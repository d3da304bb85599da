# A missed slot was forgotten once the grid had caught up

**Found by.** An independent tester (a model).

**How it showed.** After an outage over a whole slot, `slot_overdue_seconds` fell at once, and no alert fired.

**Cause.** A late result counted only if its first job had begun within the slot. That stood in for windows from before the schedule.

**Fix.** The slot already knows whether it is such a window.

**Test.** `a_missed_slot_shows_though_its_window_has_been_caught_up` in `crates/node/tests/node/monitoring.rs`.

**Cost.** None.
