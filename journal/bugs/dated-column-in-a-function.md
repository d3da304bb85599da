# A column that is made of dates goes by UTC in a function (open)

**Found by.** An independent tester (a model), while trying [the fix for stored results](stored-day-plus-interval-forgets-the-zone.md).

**How it showed.** `coalesce(d, paris)` was an hour off when `d` was a subquery's `day + INTERVAL '1 day'`, and right when that was written out. `=` and `-` are right in both.

**Cause.** By reading: the planner gives a function's arguments their common type before the columns are marked, so `repairs.rs` finds a cast already there.

**Fix.** None was tried, for lack of time. The planner would need the marks, or its casts would have to be told from a user's.

**Test.** `known_issue_a_column_that_is_made_of_dates_goes_by_utc_in_a_function` in `crates/xorcast/tests/processes/stored_zones.rs`.
