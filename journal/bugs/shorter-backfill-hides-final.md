# A provisional backfill with a shorter lookback hid the final result

**Found by.** An independent tester (a model).

**How it showed.** No final result was served, though nothing was withdrawn.

**Cause.** Fewer rows in a later result were taken for a withdrawal, even if it read fewer windows.

**Fix.** Only results that start at the same window are compared.

**Test.** `a_provisional_backfill_that_looks_less_far_back_does_not_hide_the_final_result` in `crates/catalog/tests/state/roll_ups.rs`.

**Cost.** None.
