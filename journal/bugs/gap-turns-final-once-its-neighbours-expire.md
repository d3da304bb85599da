# A gap between loads became final and empty once its neighbours had expired

**Found by.** An independent tester (a model).

**How it showed.** Monday and Wednesday were loaded. A day later, a query of Tuesday gave no rows as final, with no notice.

**Cause.** `doctor` passes over gaps before the first kept window, since they are past mending. Queries asked the same function.

**Fix.** A query is told of every gap.

**Test.** `a_query_is_told_of_a_gap_after_its_neighbours_have_expired` in `crates/input/tests/rules/loads.rs`.

**Cost.** None.
