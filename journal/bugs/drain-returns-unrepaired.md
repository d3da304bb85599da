# `drain` said that all was copied when nothing was

**Found by.** An independent tester (a model).

**How it showed.** With the leader's TCP port out of the operator's reach, three drains in turn each ended at once, and an acknowledged file was lost.

**Cause.** The leader still had the old roster, and counted the copies on boxes that had left.

**Fix.** A survey names the boxes that it is about. `drain` believes only one that has the folder's boxes, before and after the change.

**Test.** `a_survey_does_not_pass_for_one_of_a_grid_that_a_box_has_left` in `crates/node/tests/node/upkeep.rs`. No test of the project blocks a
leader's TCP port.

**Cost.** A drain waits up to 30 s more for such a leader.
