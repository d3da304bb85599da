# A parameter in SET was taken as its text

**Found by.** An independent tester (a model).

**How it showed.** Three requests all had the ID `$1`, and one counted.

**Cause.** Any tokens passed for a value.

**Fix.** As in PostgreSQL, only constants and names do.

**Test.** `test_set_takes_only_constants` in `tests/postgres/clients_check.py`.

**Cost.** None.
