# Statements ran inside a transaction that had failed

**Found by.** Reading, and then with the real client.

**How it showed.** After an error, `SELECT 1` was answered, and a cursor gave more rows, while the client was told that the transaction had failed.

**Cause.** Only `COMMIT` looked at the failure.

**Fix.** Everything but `COMMIT`, `ROLLBACK` and `ROLLBACK TO` is refused with 25P02, as in PostgreSQL. Savepoints let a client go on.

**Test.** `test_nothing_runs_in_a_transaction_that_has_failed` and `test_a_cursor_gives_no_more_rows_once_its_transaction_has_failed`. Before the fix
nothing was raised.

**Cost.** A program that went on after an error without a rollback must now roll back.
