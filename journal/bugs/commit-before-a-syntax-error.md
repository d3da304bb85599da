# A message committed before its syntax error

**Found by.** An independent tester (a model).

**How it showed.** `BEGIN; INSERT ...; COMMIT; SELEC 1` gave an error and counted its rows. PostgreSQL runs nothing of such a message, so a client that mends it and sends it again counts them twice.

**Cause.** Since [each statement is answered in its turn](odbc-commit-loses-earlier-rows.md), none was read ahead.

**Fix.** All that follows a `COMMIT` in a message was parsed first. [That was too little](commit-before-an-unsupported-statement.md), and has been replaced.

**Test.** `test_only_the_error_08007_follows_a_commit_in_its_message` in `tests/streams/senders_check.py`.

**Cost.** A statement that is sound and not supported, such as `DELETE`, also keeps an earlier `COMMIT` of its message from running.
