# A restart released the receipts of a fast collector

**Found by.** Reading.

**How it showed.** A receipt was written before its window began. Its box started during that window, and took it at once.

**Cause.** That a receipt had come early was known only in memory, and only to a box that ran then.

**Fix.** The receipt's own time of writing counts too.

**Test.** `a_receipt_that_was_written_before_its_window_waits_for_the_close_even_if_its_box_was_down` in
`crates/xorcast/tests/processes/spool/finality.rs`.

**Cost.** If the box's own clock is slow, a receipt that comes just before the close may wait for it.
