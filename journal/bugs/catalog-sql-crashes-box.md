# SQL with `pg_` in it was parsed before any limit

**Found by.** An independent tester (a model).

**How it showed.** A sum of 130,000 terms with the alias `jpg_count` aborted the box.

**Cause.** The search for PostgreSQL's catalog parsed the text on the main thread.

**Fix.** The search and the translation run only in the child process.

**Test.** `tests/postgres/clients_check.py`: `test_deep_sql_that_names_the_catalog_is_refused`.

**Cost.** Nothing measurable.
