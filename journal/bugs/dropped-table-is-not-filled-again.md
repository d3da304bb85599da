# A dropped table or emptied folder was not filled again

**Found by.** An independent tester (a model).

**How it showed.** 1 of 12 windows was "up to date". Also found as `emptied-folder-is-not-filled-again`.

**Cause.** The cursor was read once, and then overwritten.

**Fix.** It is checked at each delivery. See [followers](../followers.md).

**Test.** `test_a_lost_cursor_starts_again_and_an_unknown_one_stops` in `tests/results/history_check.py`.

**Cost.** None.
