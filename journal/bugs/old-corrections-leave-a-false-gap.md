# Corrections of two expired windows made the time between them a gap

**Found by.** An independent tester (a model), in a fix that was not yet released.

**How it showed.** `load` and `doctor` said that no result between the two was final, though all were.

**Cause.** A window's receipts expire with its input, so the stretch looked like an outage of the collectors. [The earlier fix](old-corrections-void-the-results-between.md) spared its results, but still noted the outage.

**Fix.** No window that has expired becomes part of an outage (`input/src/coverage.rs`), at a load or when an upgrade is finalized.

**Test.** `corrections_on_both_sides_of_expired_receipts_void_no_result_and_leave_no_gap` in `crates/input/tests/rules/loads.rs`.

**Cost.** A true outage is not named for those of its windows that had expired before the loads came.
