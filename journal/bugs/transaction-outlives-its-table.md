# A transaction committed into a table that was made again

**Found by.** An independent tester (a model).

**How it showed.** Its times were eight hours off.

**Cause.** Rows were read by the first statement's definition, which nothing checked later.

**Fix.** The commit fails with 40001 if the definition is another.

**Test.** `test_a_transaction_does_not_outlive_its_table` in `tests/postgres/clients_check.py`.

**Cost.** None.
