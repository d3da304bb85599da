# A rolling fit stopped the schedules

**Found by.** An independent tester (a model).

**How it showed.** Long after the client of a query with `regr_ridge` over a moving frame had hung up, no box answered `SELECT 1`.

**Cause.** The frame is folded anew for each row, all in one step. Only a wrapper for some of DataFusion's aggregates looked whether the work was cancelled.

**Fix.** The accumulators that all our own aggregates are made from look too. That alone did not mend the script: the fast reduce runs window functions outside DataFusion's operators, where the flag was not in reach. Now it is.

**Test.** `crates/query/tests/query/large.rs`: `a_frame_that_is_folded_anew_for_each_row_stops_when_it_is_cancelled`.

**Cost.** One look at a flag and at the memory meter for each result.
