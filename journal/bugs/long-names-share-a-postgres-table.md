# Two long names shared a table

**Found by.** An independent tester (a model).

**How it showed.** They replaced each other's rows.

**Cause.** PostgreSQL cuts names to 63 bytes.

**Fix.** A longer one needs `--table`. See [followers](../followers.md).

**Test.** `test_postgresql_keeps_every_window_and_every_value` in `tests/results/history_check.py`.

**Cost.** None.
