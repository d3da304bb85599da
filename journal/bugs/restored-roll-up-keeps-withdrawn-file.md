# A restored roll-up stayed final with a withdrawn file

**Found by.** An independent tester (a model).

**How it showed.** The result below it had come back as a failed job.

**Cause.** An unknown result counted as unchanged.

**Fix.** It counts as holding any file that its window has had withdrawn.

**Test.** `a_withdrawal_voids_a_restored_roll_up_though_the_result_below_it_was_lost` in `crates/book/tests/state/recovery.rs`.

**Cost.** A good roll-up may be void until it has run again. It needs cluster version 2.
