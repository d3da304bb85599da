# The side of a cut that recovered first ended the other's warning

**Found by.** An independent tester (a model).

**How it showed.** With `--max-missing`, a key had meters on both sides and fired on both. When one side's load fell, Alertmanager resolved it, and the other side raised it again.

**Cause.** A key was excused once this side had seen it fire without the other. The last result to fire may be the other side's, which no judge here sees.

**Fix.** It must also lack no more than in most of the eight results before the cut. The other side then has none of its readings, and an island raises no such key. The segments that the last firing result could not read are now stored with the warning, so a new leader no longer forgets them.

**Test.** `test_a_side_that_recovers_ends_no_warning_that_the_other_has_too` and `test_both_sides_clear_a_key_that_lacks_no_more_than_before_the_cut` in `tests/warnings/receivers_check.py`, the twin in `crates/warn/tests/clearing.rs`, and `a_new_leader_knows_which_keys_fired_without_the_segment_that_is_out_of_reach`.

**Cost.** A key that loses readings with a segment, or while that is away, is held until it is back. An island without a lookback has no earlier results, and clears only keys that lack nothing. A loss that is within a count's ordinary variation still passes.

**Set aside,** on paper. With no excuse at all, one dead segment would hold every feeder that has a dead meter. To read the other side's word at the receiver fails, since the grid's newer version hides it. The highest of the eight shortfalls would let one reboot excuse the cut, and the lowest would hold noisy counts.
