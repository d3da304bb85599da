# A sheet with subtotals and a total was counted three times

**Found by.** An independent tester (a model).

**How it showed.** `sum(kwh)` was 45 for 15. Before the fix for summary rows it had been refused.

**Cause.** One word that passed for a channel excused every total at the file's end.

**Fix.** Each total is judged by itself.

**Test.** `crates/table/tests/lost_rows.rs`: `subtotals_do_not_excuse_the_total`. Without the fix the file was read.

**Cost.** Nothing measurable.
