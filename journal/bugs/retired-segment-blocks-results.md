# A drained segment's files held up every result when the segment that kept them was lost

**Found by.** An independent tester (a model).

**How it showed.** The window's job stayed running, and no segment got a result.

**Cause.** Only the files that a lost segment had itself taken in were looked at.

**Fix.** So are those of every segment with s boxes or fewer. The first try left such a segment out until no segment was cut off,
though it had come back. Its files are now looked at again.

**Test.** `a_small_segment_is_left_out_with_the_lost_one_that_keeps_its_files` in `crates/node/tests/node/segments.rs`.

**Cost.** None.
