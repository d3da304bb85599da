# An expired result that became void stayed final in the copy

**Found by.** An independent tester (a model).

**How it showed.** Withdrawn readings stayed.

**Cause.** Marking needed the rows.

**Fix.** The copy is marked where it is. See [followers](../followers.md).

**Test.** `test_an_expired_result_that_becomes_void_is_marked` in `tests/results/history_check.py`.

**Cost.** None.
