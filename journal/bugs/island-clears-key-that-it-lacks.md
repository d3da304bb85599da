# An island cleared a key whose sagging meter it lacked

**Found by.** An independent tester (a model).

**How it showed.** With `--max-missing`, two islands ended and raised one warning by turns.

**Cause.** A cut lacks the same readings in every window, so they were excused.

**Fix.** While a segment's readings are out of reach, a key is cleared only if it lacks nothing, or last fired without them.

**Test.** `test_neither_side_of_a_cut_excuses_what_the_other_may_have` in `tests/warnings/receivers_check.py`, and `crates/warn/tests/clearing.rs`.

**Cost.** During a cut, a key that lacks anything is unknown.
