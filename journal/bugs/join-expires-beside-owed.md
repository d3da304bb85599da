# A schedule over two tables never got its final result after a long outage

**Found by.** An independent tester (a model).

**How it showed.** A box that fed one of two joined tables was down for longer than the retention. Its windows waited, but those of the other table
expired, so its rows reached no result.

**Cause.** Windows were spared table by table.

**Fix.** One rule for all tables: a schedule's results are unsettled where its input is, and all that the jobs of those windows read is spared. That
also covers a table that is joined to results. The first try counted only windows for
which something had come, so the script still broke: a box that alone feeds a table leaves no record of what it owes.

**Test.** `crates/schedule/src/needs/tests.rs`: `all_that_is_read_together_with_an_owed_window_outlasts_its_retention`. Without the fix, nothing
of the other table was spared.

**Cost.** A dead source that nobody gives up now keeps the input of the tables that are joined to its own, within the same limits.

A table that is joined to results was [not spared for long enough](joined-to-results-expires.md).
