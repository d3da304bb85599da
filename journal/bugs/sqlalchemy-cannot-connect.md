# SQLAlchemy could not connect, and an asyncpg pool failed every query

**Found by.** An independent tester (a model).

**How it showed.** `current_schema()`, a query of `pg_type`, and the pool's reset were refused.

**Cause.** These clients send statements of their own, which the port did not know.

**Fix.** It knows them: `current_schema()`, `pg_type`, `to_regtype`, savepoints, `CLOSE ALL`, `UNLISTEN` and `pg_advisory_unlock_all()`. **Open:**
clients that read by `COPY`, such as Polars, are refused.

**Test.** `test_what_sqlalchemy_asks_when_it_connects` and `test_a_pool_takes_its_connection_back`. Before the fix they met "there is no function".

**Cost.** Nothing measurable.
