# A follower deleted other windows in PostgreSQL

**Found by.** An independent tester (a model).

**How it showed.** 20 of 48 windows remained.

**Cause.** A `timestamp` column was compared with an instant in the server's zone.

**Fix.** Each transaction is in UTC. See [followers](../followers.md).

**Test.** `test_postgresql_keeps_every_window_and_every_value` in `tests/results/history_check.py`.

**Cost.** None.
