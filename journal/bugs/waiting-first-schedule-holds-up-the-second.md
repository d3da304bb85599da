# A failed load made every window wait 30 s

**Found by.** An independent tester (a model), who tried to break [the wait for a box's own word](slow-log-pins-a-job-without-most-boxes.md).

**How it showed.** A box had a dead collector, and the files of a failed load. Each window's first job waited 30 s for it, and a second schedule missed its deadline of 20 s.

**Cause.** Staged files stay for an hour, and the box said all that time that it had input on its way.

**Fix.** A staged file's hold rests: it keeps the objects, and no window waits for it. That alone left other schedules suspended for the whole wait if a box was really busy or silent. So the grid is kept free for a window's last files only for half of the shortest deadline of any schedule.

**Test.** `a_box_that_is_up_is_given_up_only_on_its_own_word` in `crates/schedule/src/arrivals.rs` now has a staged load. `a_schedule_keeps_its_deadline_while_a_higher_one_waits_for_a_busy_box` is in `crates/node/tests/node/priorities.rs`.

**Cost.** After that time, other jobs share the air with the first schedule's last files.
