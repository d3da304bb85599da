# PostgreSQL cut values of a new type

**Found by.** An independent tester (a model).

**How it showed.** `007` became 7.

**Cause.** Only the names of columns were compared.

**Fix.** Where the types differ, PostgreSQL is asked whether each value comes back from its column's. See [followers](../followers.md).

**Test.** `test_postgresql_keeps_every_window_and_every_value` in `tests/results/history_check.py`.

**Cost.** None.
