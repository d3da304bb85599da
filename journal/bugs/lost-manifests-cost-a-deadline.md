# A window misses its deadline beside a wiped segment whose manifests are lost

**Found by.** The storm simulation.

**How it showed.** `xorcast-sim --storms --seed 4`, which passes with 0.6.0. Two segments are cut off and a third is wiped. The window's job leaves out the first two, and is still running at the deadline.

**Cause.** Not found. The trace shows two manifests of the wiped segment that cannot be read, and a job that never begins its map. Whether a fix caused that, or only shifted the seed's timing, is not known.

**Fix.** None yet.

**Test.** `known_issue_a_wiped_segment_with_lost_manifests_costs_a_deadline` in `crates/sim/tests/storms.rs`. The seed was part of `deadlines_are_kept_in_storms`, and belongs back there.

**Cost.** None.
