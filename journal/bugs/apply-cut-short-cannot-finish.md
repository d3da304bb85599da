# An interrupted `apply` that doubled the grid could not be finished

**Found by.** An independent tester (a model).

**How it showed.** Repeated, it said that only 3 of 6 boxes answer. The new boxes' files had not been written, so they never could.

**Cause.** The boxes that a change adds do not count against its majority, but only the interrupted command knew them.

**Fix.** They are saved with the change, until it is finished.

**Test.** `an_apply_that_doubles_the_grid_is_finished_before_the_new_boxes_run` in `crates/xorcast/tests/processes/deployment/changes.rs`. Before the
fix it met that refusal.

**Cost.** Nothing measurable.
