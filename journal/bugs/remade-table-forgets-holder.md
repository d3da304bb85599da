# A table that was made again forgot who held a stream's rows

**Found by.** An independent tester (a model).

**How it showed.** A cut-off box went on answering 202, and the new table's windows were final with half of the rows.

**Cause.** The source was handed down without its holders, and the box set its rows aside without a word.

**Fix.** From cluster version 2 on, the new table waits for the old one's holders. One that sets aside rows which it took while it was cut off first reports a loss.
One that has heard of the drop looks out for the new table, and lets go of it.

**Test.** `a_table_that_is_made_again_waits_only_for_a_holder_that_missed_the_drop` in `crates/sim/src/streams/stories/definitions.rs`.

**Cost.** One `declare-lost`, even if all those rows were from before the drop, whose time the box does not know.

**Tried.** A report for any held rows. A box that had merely been down then needed an operator.
