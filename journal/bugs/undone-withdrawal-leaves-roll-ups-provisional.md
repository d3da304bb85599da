# Roll-ups stayed provisional after a withdrawal was undone

**Found by.** An independent tester (a model).

**How it showed.** 8 of 12 never became final.

**Cause.** A provisional roll-up counted as settled until a result below got a new revision. One that is good again gets none.

**Fix.** From cluster version 2 on, it is not settled if it could be final now.

**Test.** `crates/book/tests/state/yardsticks.rs`: `a_roll_up_over_a_result_that_is_good_again_is_still_owed_a_job`.

**Cost.** None seen.
