# A message committed before a statement that is not supported

**Found by.** An independent tester (a model).

**How it showed.** `BEGIN; INSERT ...; COMMIT; INSERT ... ON CONFLICT DO NOTHING` gave an error and counted its first rows. They counted twice when the mended message was sent again.

**Cause.** [The earlier fix](commit-before-a-syntax-error.md) asked a general parser, which takes much that the box refuses.

**Fix.** Before a `COMMIT` makes rows count, the rest of its message is rehearsed by the code that will run it: an `INSERT` is read, a query planned, and a `SET` tried on a copy. What only running can show, such as a bad value, gets the error 08007, and that says that rows have counted.

**Test.** `test_only_the_error_08007_follows_a_commit_in_its_message` in `tests/streams/senders_check.py`.

**Cost.** Such queries are planned twice. PostgreSQL would commit before a query that names no column. A `COMMIT` without rows is no longer held back by a later syntax error, so its `SET` stays. In the extended protocol each statement is a message, as in PostgreSQL.
