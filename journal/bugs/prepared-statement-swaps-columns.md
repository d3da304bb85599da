# A prepared statement gave values under each other's names

**Found by.** An independent tester (a model).

**How it showed.** A table was made again with its columns in another order, and `SELECT *` swapped them.

**Cause.** Only types were compared with the description.

**Fix.** Names are compared too, but for those that spell a parameter's value.

**Test.** `tests/postgres/clients_check.py`: `test_a_prepared_statement_never_gives_other_columns_than_it_was_described_with`.

**Cost.** Nothing measurable.
