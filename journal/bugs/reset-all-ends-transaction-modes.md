# RESET ALL ended a transaction's modes

**Found by.** An independent tester (a model).

**How it showed.** A READ ONLY transaction committed a row.

**Cause.** They were part of the session's settings, and fell back on its defaults.

**Fix.** `BEGIN` fixes them, `RESET ALL` keeps them, and the level cannot change after a query.

**Test.** `test_a_transaction_keeps_its_modes` in `tests/postgres/clients_check.py`.

**Cost.** None.
