# `regr_ridge` fitted rounding noise

**Found by.** An independent tester (a model).

**How it showed.** A price that differed only in its last bit got a weight of 3e15.

**Cause.** The penalty is a share of an input's own variance, however small that is.

**Fix.** An input whose spread is within four units of rounding of its mean is constant.

**Test.** `a_ridge_keeps_a_small_error_and_takes_rounding_for_no_signal` in `crates/operators/tests/operators/aggregates.rs`.

**Cost.** None.
