# The upgrade replaced results of 0.3.0 by empty ones

**Found by.** An independent tester (a model).

**How it showed.** Windows had expired out of order, and the schedule corrected their results from no rows.

**Cause.** 0.3.0 left no trace of a pushed table's expired windows, and the conversion presumed only those before the oldest.

**Fix.** A window counts as expired if a job read files that it no longer has. So does any window without files that is old enough, in a pushed table of 0.3.0.

**Test.** `a_result_stays_current_though_its_window_expired_out_of_order` in `crates/legacy/tests/migration/untraced.rs`.

**Cost.** Old windows that were truly empty count as expired too.
