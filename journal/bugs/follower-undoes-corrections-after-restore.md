# After a restore, a follower overwrote the only corrected copy

**Found by.** An independent tester (a model).

**How it showed.** 7,005 kW for 12.

**Cause.** It dropped a refused cursor unasked.

**Fix.** It stops, and says why. See [followers](../followers.md).

**Test.** `test_a_lost_cursor_starts_again_and_an_unknown_one_stops` in `tests/results/history_check.py`.

**Cost.** None.
