# An owed window's lookback expired if its schedule was set again without one

**Found by.** An independent tester (a model).

**How it showed.** The window keeps its first query, but its lookback expired during the outage, and it stayed provisional.

**Cause.** What was spared went by each schedule's present tables and lookback.

**Fix.** [One rule](joined-to-results-expires.md) goes by each waiting window's own query.

**Test.** `an_owed_window_keeps_what_its_own_query_reads_when_its_schedule_is_set_without_that` in `crates/schedule/src/needs/tests.rs`.

**Cost.** The leader looks up the query of each of a schedule's newest 1,000 windows every 5 s, while any overdue window is not itself owed. With 400 sources,
two tables and 900 overdue windows that took 0.15 s on a busy machine, and 0.75 s while all caught up. So it works on a copy of the state.
