# An island and the grid raised one overload twice

**Found by.** An independent tester (a model).

**How it showed.** Alertmanager had it as `since=W` and as `since=W.live`, until it cleared.

**Cause.** Both read before either wrote, and the label told them apart.

**Fix.** Both name a window's first result alike. A sender that still finds two ends the later, and says that this is no all-clear.

**Test.** `an_island_and_the_grid_that_raise_a_key_at_once_leave_one_warning`.

**Cost.** `since` no longer shows that an island raised it.
