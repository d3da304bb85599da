# A forced recovery brought back an old `--keep`

**Found by.** An independent tester (a model).

**How it showed.** Results expired within seconds.

**Cause.** No box kept that word.

**Fix.** Most boxes do, and the longer holds. Removing a schedule counts as keeping for ever.

**Test.** `a_recovery_takes_back_that_results_are_kept_for_ever` in `crates/book/tests/state/recovery.rs`.

**Cost.** The command waits for a sync on most boxes. It needs cluster version 2.
