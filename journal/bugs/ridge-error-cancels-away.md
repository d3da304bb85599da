# The error of `regr_ridge` cancelled away

**Found by.** An independent tester (a model).

**How it showed.** For a clock fitted to another, it was 0 or nine times too high.

**Cause.** The explained variance was taken from y's in floats.

**Fix.** The variance of the misses is worked out from the exact sums, and rounded once.

**Test.** `a_ridge_keeps_a_small_error_and_takes_rounding_for_no_signal` in `crates/operators/tests/operators/aggregates.rs`.

**Cost.** One more exact product for each pair of inputs, once for each fit. The last digits of errors change.
