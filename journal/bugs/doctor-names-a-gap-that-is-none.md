# `doctor` named the wrong gap, or one that was final

**Found by.** An independent tester (a model).

**How it showed.** With a lookback it named the first loaded window, and its `load --from --to` mended nothing. After a go-live, the collector's first half window was excused and final, and became a gap with the first receipt.

**Cause.** The trouble had only the job's window. And the time that needs loads runs up to the first receipt, whatever was final before that came.

**Fix.** The trouble carries the window that lacks a word. A window that has a collector's rows, and is final before the first receipt, counts as spoken for.

**Test.** `a_gap_in_the_lookback_is_named_and_not_the_window_that_reads_it` in `crates/book/tests/state/troubles.rs`, and `a_collectors_first_window_that_was_excused_and_final_does_not_become_a_gap` in `crates/input/tests/rules/loads.rs`.

**Cost.** None.
