# A box with a slow clock gave short final answers

**Found by.** An independent tester (a model).

**How it showed.** Through a box that was two hours slow, an hour that lacked two windows was final, and `ts <= now()` counted 0 of 200 rows.

**Cause.** A query's time, which says which windows are owed, was the box's own.

**Fix.** It is the grid's. A box that has not learnt that yet asks first.

**Test.** `crates/xorcast/tests/processes/spool/expiry.rs`: `a_query_goes_by_the_grids_time_through_a_box_with_a_slow_clock`.

**Cost.** Nothing measurable.
