# Open: an owed window's lookback expires if its schedule is set again without one

**Found by.** An independent tester (a model).

**How it showed.** The window keeps its first query, but its lookback expired during the outage, and it stayed provisional.

**Cause.** What is spared goes by each schedule's present tables and lookback.

**Fix.** None yet. Each waiting window's own query would have to be looked up at every pass.

**Test.** `crates/catalog/tests/state/calendar.rs`: `known_issue_the_lookback_of_an_owed_window_expires_once_its_schedule_is_set_without_one`.

**Cost.** None.
