# Open: a table that is joined to results expires just as an absent box returns

**Found by.** An independent tester (a model).

**How it showed.** Four of six joined results stayed provisional.

**Cause.** A schedule's results count as settled once its input is, and not once they have run again.

**Fix.** None yet. It was found too late to be tried.

**Test.** `crates/catalog/tests/state/calendar.rs`: `known_issue_a_table_that_is_joined_to_results_expires_before_those_have_run_again`.

**Cost.** None.
