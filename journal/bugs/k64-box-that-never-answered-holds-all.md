# A box that had never answered held every warning

**Found by.** An independent tester (a model).

**How it showed.** A box without a collector had been dead since before the table was made.

**Cause.** It might have had a collector, so no learnt count could be trusted.

**Fix.** [The stated rule](../stated-all-clear.md) goes only by `--expected`.

**Test.** `a_silent_box_that_had_no_collector_holds_no_warning` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** An alert needs `--expected`.
