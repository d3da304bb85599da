# A twin that was written off could not be withdrawn after the other

**Found by.** The naive model.

**How it showed.** In seed 110009772, the second withdrawal changed nothing. A result that held only that twin would have stayed final.

**Cause.** A file counted as withdrawn once none of its listings was live.

**Fix.** A pushed listing that was only written off still answers to a withdrawal.

**Test.** `a_twin_that_was_written_off_can_be_withdrawn_after_the_other` in `crates/naive/tests/histories.rs`.

**Cost.** None.

**The model's own.** In seeds 77016131 and 78016821 the log was right. The model called a job void, or outdated, though its window still had the very same rows, in a file that the job had left out. It now looks at those files too.
