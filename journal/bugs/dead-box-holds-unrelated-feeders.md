# A dead box held feeders that it did not feed

**Found by.** An independent tester (a model).

**How it showed.** With 3% of readings dropped and one collector dead, 30 to 50% of the other feeders were unknown in each window.

**Cause.** A provisional result was excused only what the key had lacked in the window before.

**Fix.** That holds only while a lacking box may be late, and goes by eight windows. Those alone would still have left one key in 14 unknown.

**Test.** `a_dead_collector_does_not_take_max_missing_from_the_keys_of_others` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** None.
