# After s was lowered, repair did not end until the leader restarted

**Found by.** An independent tester (a model).

**How it showed.** Boxes with the lower s took four files. A leader with the old s called them short for ever, and `drain` refused.

**Cause.** The leader surveyed by its s, and a keeper restored by its own.

**Fix.** The request says how many boxes the leader's s needs.

**Test.** `a_keeper_with_a_lower_s_repairs_to_that_of_the_box_that_asks` in `crates/vault/tests/vault/confirm.rs`.

**Cost.** Nothing measurable.
