# A refused file that came again as a hard link jammed its spool

**Found by.** An independent tester (a model).

**How it showed.** The example collector sent a refused file again. The box refused it 40 times a second for ever, and held back every later receipt.

**Cause.** A rename onto another link to the same file succeeds, and leaves both names.

**Fix.** The box removes the old name if it is still there.

**Test.** `a_refused_file_that_comes_again_as_a_hard_link_leaves_the_spool_again` in `crates/xorcast/tests/processes/spool/refusals.rs`.

**Cost.** Nothing measurable.
