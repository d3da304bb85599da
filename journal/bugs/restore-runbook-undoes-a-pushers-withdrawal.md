# The restore runbook brought a withdrawn file back

**Found by.** An independent tester (a model).

**How it showed.** The operator repeated a withdrawal, the collector pushed its outbox again, and the operator confirmed. The window was final with 1001 kW for 1.

**Cause.** A push to the same box is how an operator undoes a withdrawal, and the runbook has collectors push everything.

**Fix.** While a table is unconfirmed, such a file comes back in doubt.

**Test.** `a_push_undoes_no_withdrawal_while_its_table_is_unconfirmed` in `crates/book/tests/state/recovery.rs`.

**Cost.** The operator must withdraw it once more, or keep it. A push after `confirm` still undoes a withdrawal.
