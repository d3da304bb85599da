# A warning was lost when Alertmanager restarted during a visit

**Found by.** An independent tester (a model).

**How it showed.** It restarted between a visit's two requests. A warning that was being held never came back there, and the receiver was called up to date.

**Cause.** The time of its start was read only after the list. The old list was booked to the new life, so the next visit took the missing warning for an island's all-clear.

**Fix.** The start is read before and after the list, and the visit is repeated if they differ.

**Test.** `a_list_from_before_a_restart_is_not_taken_for_the_new_lifes` in `crates/warn/src/send/alertmanager.rs`.

**Cost.** One more request in each visit.
