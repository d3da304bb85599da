# Casts of parameters rounded them

**Found by.** An independent tester (a model).

**How it showed.** 8,200 for 8,240.

**Cause.** `float` and `numeric` had DuckDB's meanings.

**Fix.** Over PostgreSQL they get other names, which the planner settles by type (`sql/postgres.rs`).

**Test.** `test_casts_keep_what_postgresql_keeps` in `tests/postgres/clients_check.py`.

**Cost.** None.
