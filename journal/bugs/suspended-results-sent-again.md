# Each suspension took longer to recover from than the last

**Found by.** The service check.

**How it showed.** With the fix for [suspended shuffles](suspended-shuffle-never-ends.md), the service check still failed in 1 run of 6. The time from
a resumption to the first wave grew from 1 s to 4.5 s, of 9 s between two closes.

**Cause.** The coordinator forgot a stage's results at each suspension, and the boxes handed all of them in again, small ones with their rows.

**Fix.** The coordinator keeps the results that no longer depend on a box, and tells the boxes which it has.

**Test.** `crates/job/tests/waves/suspensions.rs`: `results_do_not_cross_the_air_again_after_a_suspension`. Without the fix, the bytes to resume
nearly doubled in seven tries.

**Cost.** A few bytes for each finished task in the request that resumes a stage.
