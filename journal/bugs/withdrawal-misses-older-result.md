# A withdrawal did not mark a result from before its window expired, or its table was made again

**Found by.** An independent tester (a model).

**How it showed.** The file was sent again and withdrawn, and the result that held its first copy stayed final.

**Cause.** Only jobs since the present listing were marked. The first listing was forgotten.

**Fix.** The log keeps four bytes of the digest of each file that has gone, for the newest quarter of a million. If the file is among them, the
results from before it went are marked. If it may be older than that memory, they are marked too.

**Test.** `crates/catalog/tests/state/roll_ups.rs`:
`a_file_that_is_sent_again_and_withdrawn_marks_the_results_of_its_first_copy_and_a_straggler_none`. It was written with the fix, and not run without
it.

**Cost.** Up to 1 MiB of state. Withdrawing a file whose windows had all expired before that memory begins withholds their results, even if it was
new.

**Tried.** Marking every earlier result was weighed. Each withdrawn straggler would then cost an expired window its final result for good.
