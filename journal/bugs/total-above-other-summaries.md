# A total was counted if another summary followed it

**Found by.** An independent tester (a model).

**How it showed.** `Total` above `Average` became a row. So did a total whose word stood in the second column.

**Cause.** Only the first cell of the last row was looked at.

**Fix.** All the summary rows at the end are looked at, by their first filled cell.

**Test.** `a_total_is_seen_above_other_summaries_and_after_an_empty_cell` in `crates/table/tests/lost_rows.rs`. Without the fix both rows were read.

**Cost.** Only English words are known.
