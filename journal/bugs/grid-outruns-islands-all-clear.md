# An island's all-clear never reached the receiver

**Found by.** A test of void history on an island.

**How it showed.** The island listed no warning, and Alertmanager kept it.

**Cause.** The grid's forecast went on firing by the key's history alone. Its version of each window was at the receiver before the island's, and is the greater.

**Fix.** During a cut, the receiver gets the version of the last result with readings of the key.

**Test.** `an_island_clears_a_key_that_the_grid_goes_on_firing_by_its_history_even_if_the_grid_is_quicker` in `crates/warn/tests/levels`.

**Cost.** Meanwhile the figures at the receiver are not renewed.
