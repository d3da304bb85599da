# `lead(... IGNORE NULLS)` over a long run of NULLs held its boxes

**Found by.** An independent tester (a model).

**How it showed.** Over 1.8 million NULLs it ran for many minutes, went on after it was cancelled, and later queries got no answer.

**Cause.** DataFusion scans the rest of the run for each row, all in one step. So do `first_value`, `last_value` and `nth_value` over a frame to the end.
Our own frames that fold their rows anew never looked whether the job was cancelled.

**Fix.** These functions get their partition whole, and take one pass. A fold looks for the cancel at each row.

**Test.** `a_run_of_nulls_is_not_read_again_for_each_of_its_rows` and `a_frame_that_is_folded_anew_for_each_row_stops_when_it_is_cancelled`.
Neither ended in 60 s before the fix. A case in `tests/sql/windows.test` compares the results with DuckDB.

**Cost.** None measured: such a call held its partition before, too. `regr_count`, the bit aggregates and sums of intervals still take time with rows times frame.
