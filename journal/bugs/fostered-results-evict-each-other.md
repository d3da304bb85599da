# Fostered crews' results evicted each other, and the job never ended

**Found by.** An independent tester (a model).

**How it showed.** Six of nine segments lost their input of a window with large results. Every try ended in "a cell's results are lost", and the job failed after 300 s.

**Cause.** A box keeps 12 MiB of results beside the newest. A segment that fostered two crews lost some at each try, and a lost result failed the try.

**Fix.** The ordinary stage does the keys of results that are lost.

**Test.** `results_that_a_cell_keeps_losing_come_from_the_ordinary_stage` in `crates/job/tests/waves/writers.rs`.

**Cost.** Those keys are reduced twice.

**Tried.** Keeping all that a running job was told of was weighed. That has no bound in bytes.
