# After a forced recovery, `@load` owed receipts

**Found by.** An independent tester (a model).

**How it showed.** No result was final.

**Cause.** The unknown source of a recalled withdrawal was taken for a collector.

**Fix.** The caution says whether it was owed.

**Test.** `a_recalled_withdrawal_of_a_load_starts_no_debt` in `crates/input/tests/rules/recovery.rs`.

**Cost.** It needs cluster version 2.
