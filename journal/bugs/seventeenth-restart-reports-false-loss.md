# The seventeenth restart reported a loss that was none

**Found by.** An independent tester (a model).

**How it showed.** A window waited for an operator.

**Cause.** A box keeps the marks of 16 runs, and a witness that had stood in once remembered an older one.

**Fix.** Marks from before those runs are ignored.

**Test.** `a_mark_that_a_witness_heard_many_starts_ago_shows_no_loss` in `crates/sim/src/streams/stories/disks.rs`.

**Cost.** None.
