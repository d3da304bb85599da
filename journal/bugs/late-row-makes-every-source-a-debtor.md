# One late row for an expired window made every source a debtor

**Found by.** An independent tester (a model).

**How it showed.** `doctor` blamed all of them.

**Cause.** Their receipts had expired with the window.

**Fix.** No receipt is shown as owed for an expired window until an operator calls it filled.

**Test.** `debts::a_late_row_of_an_expired_window_makes_no_debtor` of `input`.

**Cost.** During a refill, `table feeds` names silent sources only after `dismiss`.
