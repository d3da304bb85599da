# A forced recovery deleted history that was to be kept

**Found by.** An independent tester (a model).

**How it showed.** It forgot a longer retention, and expired the windows at once.

**Cause.** No box kept that word.

**Fix.** Most boxes do, and the longer retention holds. See [the rule for lost histories](../lost-histories.md).

**Test.** `a_recovery_takes_back_a_longer_retention_and_never_a_shorter_one` in `crates/input/tests/rules/recovery.rs`.

**Cost.** The command waits for a sync on most boxes. It needs cluster version 2.
