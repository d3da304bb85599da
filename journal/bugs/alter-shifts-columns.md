# A query beside `table alter` shifted its columns

**Found by.** An independent tester (a model).

**How it showed.** `SELECT *` gave values under their neighbours' names, 34 times in 100 alters.

**Cause.** The columns came from the table as it was studied, and the rows from the table as it was pinned.

**Fix.** If a table differs after the pin, the columns are worked out again from the pinned definitions.

**Test.** `tests/postgres/clients_check.py`: `test_a_query_has_the_columns_of_the_table_that_it_pinned`.

**Cost.** One more read of the log for each query.
