# A query hid what was given up

**Found by.** An independent tester (a model).

**How it showed.** A query over a window whose collector was declared lost named no box, had no notice, and had a missing share of 0.

**Cause.** Its pin left that list out to save time, and the empty list passed for nothing.

**Fix.** A query's pin has the list as any job's does. It also reads one window of each gap between loads that was given up, which has no rows to bring it in.

**Test.** `a_query_names_the_boxes_that_were_given_up` in `crates/book/tests/state/queries.rs`, and `a_query_reads_a_window_of_a_gap_that_was_given_up` in `crates/input/tests/rules/loads.rs`.

**Cost.** A second walk over each window's sources, for each query.

**Tried.** At first the answer had a notice too. A tester found that `export` takes any notice for a loss, and so stopped on every history for which a collector was excused. The notice is gone, so `/v1/sql` still does not tell.
