# A nested `position(...)` used all of the time for planning

**Found by.** A test that timed out on a busy machine.

**How it showed.** `planning::sql_that_is_too_deep_too_large_or_too_slow_harms_no_box` passed a client's 30 s when the machine's load was over 300.

**Cause.** The parser reads the arguments of `position` in search of an `IN`, and again as a plain call. Forty levels ran until the limit of 10 s of
processor time.

**Fix.** Brackets with no `IN` of their own are read as a plain call at once. That test now takes 4 s in all.

**Test.** `position_may_nest_deeply` in `crates/query/tests/query/long_sql.rs`. The program without the fix did not end such a statement in 15 s.

**Cost.** None. The limit on time is now met by `test_sql_that_never_ends_planning_is_refused` in `tests/postgres/clients_check.py`, whose client
waits as long as it takes.
