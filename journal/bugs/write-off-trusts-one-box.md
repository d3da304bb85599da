# The box with the worst view decided a `write-off`

**Found by.** An independent tester (a model).

**How it showed.** With one route down, 390 of 960 readable rows were left.

**Cause.** The client asked many boxes, and each acted on whom it could hear.

**Fix.** Only the leader runs it, one at a time, and other segments try to read first. A request that comes meanwhile gets the same answer.

**Test.** `a_write_off_that_comes_through_several_boxes_gives_each_the_counts` in `crates/node/tests/node/upkeep/losses.rs`.

**Cost.** None.
