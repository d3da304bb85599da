# Over ODBC, one refused statement dropped a transaction's earlier rows

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** Nine INSERTs and the commit succeeded, and three rows counted. PostgreSQL kept nine.

**Cause.** psqlODBC sends `SAVEPOINT x;INSERT ...` as one message. A box answered only once all of a message had run, so after an error the driver never saw the tag
`SAVEPOINT`. It rolled the whole transaction back, and began another without a word.

**Fix.** Each statement is answered before the next runs, and one that is not supported is refused in its turn. A message that is refused whole, for its length,
its bytes or an open quote, still runs the `BEGIN`, `SAVEPOINT` and `RELEASE` at its start.

**Test.** `tests/postgres/tools_check.py`: `test_odbc_keeps_the_rows_before_a_statement_that_fails`. 0.8.0 kept none of five rows.

**Cost.** As in PostgreSQL, the statements before an unsupported one now run, a `COMMIT` among them too.
