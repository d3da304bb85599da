# Corrections of two expired windows made all results between them void

**Found by.** An independent tester (a model), in a fix that was not yet released.

**How it showed.** A collector had sent receipts for ten windows, whose input then expired. After corrections for the second and the ninth were loaded, no window between them had a final result.

**Cause.** A stretch between loads without a receipt is an outage of the collectors, and e599a2b8 made its results void. But a window's receipts expire with its input.

**Fix.** Only windows that have never expired lose their results (`input/src/coverage.rs`).

**Test.** `corrections_on_both_sides_of_expired_receipts_void_no_result_and_leave_no_gap` in `crates/input/tests/rules/loads.rs`.

**Cost.** An excused window that has expired stays final when later loads show it to be a gap.
