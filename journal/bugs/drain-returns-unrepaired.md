# `drain` said that all was copied when nothing was

**Found by.** An independent tester (a model).

**How it showed.** With the leader's TCP port out of the operator's reach, three drains in turn each ended at once, and an acknowledged file was lost.

**Cause.** The leader still had the old roster, and counted the copies on boxes that had left.

**Fix.** A survey names the boxes that it is about. `drain` believes only one that has the folder's boxes, before and after the change.

**Test.** `a_survey_does_not_pass_for_one_of_a_grid_that_a_box_has_left` in `crates/node/tests/node/upkeep.rs`, and
`a_drain_outwaits_a_leader_that_still_counts_the_box_and_then_the_repair` in `crates/xorcast/src/deploy/drain.rs`.

**Cost.** A drain waits up to 30 s more for such a leader.
