# A box that missed an `ALTER` refused good messages for ever

**Found by.** An independent tester (a model).

**How it showed.** Acknowledged messages went to `refused/`.

**Cause.** It would have learnt of the change from its next file, and made none.

**Fix.** It asks the log before it reads a write. See [news that a box has missed](../missed-news.md).

**Test.** `a_box_that_missed_an_alter_reads_later_writes_by_the_new_definition` in `crates/sim/src/streams/stories/definitions.rs`.

**Cost.** None.
