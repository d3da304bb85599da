# One late row in a table that was made again replaced a result

**Found by.** An independent tester (a model).

**How it showed.** A final result of 900 rows became one of 1. Also found as `recreated-table-replaces-result`.

**Cause.** A drop forgot which windows had input, so the rerun seemed to lack nothing.

**Fix.** A window whose result read an earlier table of that name runs again only once it has as many rows, or an operator calls it whole. A backfill
names it as expired.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_table_that_is_made_again_replaces_no_result_until_it_has_its_rows_back`.

**Cost.** Nothing measurable.

**Tried.** Tombstones that outlive the table. Whoever drops a table to load it again would have to dismiss every window.
