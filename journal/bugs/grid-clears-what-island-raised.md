# The grid cleared what an island had raised

**Found by.** An independent tester (a model).

**How it showed.** With `--max-missing`, the grid ended an island's warning in every window, while the meter beyond the cut still sagged.

**Cause.** Readings beyond a cut were taken for readings that stay away.

**Fix.** While a segment's readings are out of reach, a key is cleared only if it lacks nothing, or last fired without them.

**Test.** `test_neither_side_of_a_cut_excuses_what_the_other_may_have` in `tests/warnings/receivers_check.py`, and `crates/warn/tests/clearing.rs`.

**Cost.** During a cut, a key that lacks anything is unknown.
