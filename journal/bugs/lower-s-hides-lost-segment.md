# While s was being lowered, a lost segment was not left out

**Found by.** An independent tester (a model).

**How it showed.** The window's job stayed running, and no segment got a result.

**Cause.** Boxes that had restarted stored by the new s, and the scheduler judged a segment by the leader's old one.

**Fix.** It goes by the lower of the two, as the survey of copies does.

**Test.** `a_segment_is_lost_by_the_lowered_s_that_its_boxes_store_by` in `crates/node/tests/node/segments.rs`.

**Cost.** None.
