# A box with a fast clock held receipts that a right clock had dated

**Found by.** An independent tester (a model).

**How it showed.** Files were copied in with their dates, and each final result came a window late.

**Cause.** The box had begun to take its own lead off every receipt's date.

**Fix.** It does so only for receipts that came while it was not looking.

**Test.** `crates/spool/src/fast_clocks.rs`: `a_box_that_sees_a_receipt_come_needs_no_clock_of_its_own`.

**Cost.** After a restart, such a receipt still waits for the next.
