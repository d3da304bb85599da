# A message committed before its syntax error

**Found by.** An independent tester (a model).

**How it showed.** `BEGIN; INSERT ...; COMMIT; SELEC 1` gave an error and counted its rows. PostgreSQL runs nothing of such a message, so a client that mends it and sends it again counts them twice.

**Cause.** Since [each statement is answered in its turn](odbc-commit-loses-earlier-rows.md), none was read ahead.

**Fix.** All that follows a `COMMIT` in a message is parsed first. If any of it cannot be read, the message is refused whole.

**Test.** `a_message_commits_nothing_unless_all_that_follows_can_be_read` in `crates/postgres/src/handlers.rs`.

**Cost.** A statement that is sound and not supported, such as `DELETE`, also keeps an earlier `COMMIT` of its message from running.
