# Each forecast left 5 kB in every voter for good

**Found by.** An independent tester (a model).

**How it showed.** Each job with four weeks of lookback added 5,326 bytes to the catalog, which is 933 MB in five years.

**Cause.** Its pin lists the window and the revision of each of 2,688 results. That is too long to be compressed together with its neighbours.

**Fix.** From cluster version 4 on, an ended job's lists are stored as runs of steps and of revisions. They are then short enough to lie plainly in their block, where the next job's differ only at the ends.
Readers get the same pin back. The tester's script then measured 86 bytes for each job.

**Test.** `what_a_job_leaves_for_ever_does_not_grow_with_its_lookback` in `crates/book/tests/state/long_chains.rs`, which also measures the old rules.

**Cost.** Jobs that ended before the upgrade keep their size, unless their outputs move or expire afterwards.

**Not built.** Dropping the lists when the output expires. A roll-up is judged by the pins of the results that it read, expired or not, and an empty list would make them all look revised.
