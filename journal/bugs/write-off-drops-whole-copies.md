# `write-off` dropped files that were whole on live boxes

**Found by.** An independent tester (a model).

**How it showed.** Eight files were one shard short. Queries read them, and `write-off --accept-loss` deleted them.

**Cause.** `margin` is a lower bound, which leaves out the copies in lean packs and in memory.

**Fix.** [What counts as lost](../what-is-lost.md) now rests on real reads.

**Test.** `a_file_that_is_whole_on_a_box_is_not_written_off` in `crates/node/tests/node/upkeep/losses.rs`.

**Cost.** A call to each segment for every 64 objects in doubt.
