# Filters of `postgres_fdw` gave other rows

**Found by.** An independent tester (a model).

**How it showed.** Arrays, `varchar(n)`, and a REAL beside a DECIMAL.

**Cause.** Only tokens were judged.

**Fix.** The planner is told whose query it is, and widens a REAL as PostgreSQL does. `varchar(n)` cuts. An array that is no constant is refused.

**Test.** `test_postgres_fdw_gets_postgresqls_answers`.

**Cost.** None.
