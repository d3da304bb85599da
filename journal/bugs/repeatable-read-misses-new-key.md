# A repeatable read missed a new key

**Found by.** An independent tester (a model).

**How it showed.** 22, and then 12.

**Cause.** Its digest lacked the tables' definitions.

**Fix.** It has them.

**Test.** `test_a_repeatable_read_notices_a_new_key` in `tests/postgres/clients_check.py`.

**Cost.** None.
