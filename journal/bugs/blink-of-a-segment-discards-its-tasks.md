# A blink of a segment discarded its tasks

**Found by.** An independent tester (a model).

**How it showed.** An uplink was lost for 1.3 s during a job by hand. 12 tasks were given up, 15 MB crossed segments in place of 3, and the job took 54 s in place of 28.

**Cause.** One tick at which a box seemed down failed its task, and the cell's keys then moved to other segments for good.

**Fix.** A box that went down with all of its segment keeps its tasks and keys for 1.5 s. It is not probed or hedged meanwhile, and the end of its wave waits too.

**Test.** `a_blink_of_a_segment_moves_none_of_its_tasks` in `crates/job/tests/waves/one_off.rs`, and `a_segment_that_seems_down_for_a_moment_keeps_its_tasks` in `crates/job/src/coordinator/stage/tests.rs`.

**Cost.** The tasks of a segment that is really gone move 1.5 s later. Those of a single box still move at once.

**Tried.** At first the wait ended as soon as the segment was no longer dark. But its boxes come back one by one, so six of eight lost their tasks at the very moment of the return.
