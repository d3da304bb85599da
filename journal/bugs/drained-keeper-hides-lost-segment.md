# After a drain, a lost segment was not left out

**Found by.** An independent tester (a model).

**How it showed.** With segments of 4, 5 and 5, one box of the first was drained, and then that segment was lost. The window's job stayed running, and
the other segments had no result.

**Cause.** A keeper counted as up unless it was among the boxes that are down. One that has left the grid is in neither list.

**Fix.** A keeper must be in the grid.

**Test.** `crates/node/tests/node/segments.rs`: `keepers_that_have_left_the_grid_do_not_hide_that_a_segment_is_lost`. Its job was still running after
30 s.

**Cost.** Nothing measurable.
