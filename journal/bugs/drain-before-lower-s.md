# `drain` went by an s that no box had adopted

**Found by.** An independent tester (a model).

**How it showed.** s was lowered from 3 to 1, and 4 of 7 boxes were drained before any restart. Ingest and jobs then failed.

**Cause.** A box adopts s when it starts, and `drain` checked only the roster's.

**Fix.** `drain` asks every box for its s, and goes by the highest.

**Test.** `drain_goes_by_the_s_that_the_boxes_run_with` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** Nothing measurable.
