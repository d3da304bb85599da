# A dead follower locked out the next

**Found by.** An independent tester (a model).

**How it showed.** For two hours. And followers that started together ended (`followers-started-together-exit`).

**Cause.** The lock lasted for a session, the table of cursors was made without one, and the first connection was not tried again.

**Fix.** Locks last for a transaction, which has timeouts. See [followers](../followers.md).

**Test.** `test_a_follower_that_hangs_does_not_lock_out_the_next` in `tests/results/history_check.py`.

**Cost.** None.
