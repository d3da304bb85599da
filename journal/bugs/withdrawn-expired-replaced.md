# After a withdrawal, one late row replaced an expired window's result

**Found by.** An independent tester (a model).

**How it showed.** A final result of 900 rows became one of 1, after `declare-lost` and `dismiss`.

**Cause.** A result that held a withdrawn row was spared both the test of rows and that of receipts.

**Fix.** It needs every source's own receipt, and every file that those name.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_withdrawal_lets_an_expired_window_run_on_fewer_rows_only_if_its_receipts_are_met`.

**Cost.** Nothing measurable.
