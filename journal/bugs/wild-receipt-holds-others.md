# A receipt from far ahead kept later ones in the spool for good

**Found by.** An independent tester (a model).

**How it showed.** A collector's clock jumped a year for one window. When it was later 4 s fast, that window never became final.

**Cause.** The far receipt was held, not refused. Only the receipt for the latest window could release others, and that was the far one.

**Fix.** Any receipt for the same or a later window that is written after the close releases a held one. One that is over a day ahead is refused.

**Test.** `crates/spool/src/fast_clocks.rs`: `a_receipt_from_far_ahead_holds_no_other_back`.

**Cost.** None.
