# After revocations left no more boxes than the running s, repair stalled

**Found by.** An independent tester (a model).

**How it showed.** Objects stayed short until the boxes were restarted, and `doctor` said to wait for repair.

**Cause.** The survey went by the roster's lowered s. Repair went by the s that the leader and the keeper had started with, for which there were too few boxes.

**Fix.** Repair goes by the survey's s. New files still go by a box's running s, so `doctor` names each box whose s needs more boxes than are left, and says to restart it.

**Test.** `repair_goes_by_a_lowered_s_that_no_box_has_restarted_with` in `crates/node/tests/node/upkeep.rs`, where full disks stand in for the revoked boxes. Before the fix the object stayed
short. `doctor`'s finding is in `each_ailment_is_named_once_under_its_own_check`.

**Cost.** Between `apply` and the restarts, repair restores only the lower s.
