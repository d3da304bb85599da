# An island cleared a warning over void history

**Found by.** An independent tester (a model).

**How it showed.** A file was withdrawn from a window that could not run again. The grid held the key, and an island cleared it.

**Cause.** The briefing did not say which results are void.

**Fix.** It does. Such a page is provisional to the SQL, and the rule takes it as on the grid.

**Test.** `test_an_island_clears_nothing_over_history_that_is_void` in `tests/warnings/receivers_check.py`.

**Cost.** The leader compares the history's unsettled results with their input every 5 s.
