# A `SET` outlived a batch that failed

**Found by.** An independent tester (a model).

**How it showed.** After `SET xorcast.from ...; SELECT bad; RESET ...`, the session's next query counted 10 of 20 rows. After `BEGIN; SELECT bad`, the
client was told that no transaction was open.

**Cause.** Only `ROLLBACK` restored settings, and the status came from responses that an error discards.

**Fix.** The session follows transactions as PostgreSQL does, implicit ones too, and gives the status itself.

**Test.** `tests/postgres/clients_check.py`: `test_a_setting_goes_with_a_batch_or_transaction_that_fails`.

**Cost.** Nothing measurable.
