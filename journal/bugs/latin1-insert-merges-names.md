# SQL in Latin-1 made two names one

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** `psql -f` of a Latin-1 script stored both Mühle and Möhle as `M\u{fffd}hle`.

**Cause.** The protocol's library replaces bytes that are not UTF-8.

**Fix.** A message's bytes are checked before it is decoded, and such SQL is refused. So is such a user's name or request ID at login.
Another `client_encoding` at login is still passed over, and answered with UTF8: psql on Windows gives one by itself, and works.

**Test.** `tests/postgres/tools_check.py`: `test_sql_that_is_not_utf8_is_refused`.

**Cost.** One more pass over the SQL.
