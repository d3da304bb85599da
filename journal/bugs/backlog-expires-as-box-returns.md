# The windows that waited for a box expired just as it returned

**Found by.** An independent tester (a model).

**How it showed.** A box was away for 300 windows, and the newest was given up. When it returned on slow flash, 75 of the others expired, with other
boxes' readings.

**Cause.** A source counted as having gone on for a whole retention once it had a receipt at or after an expired window. A spool sends its newest
receipts first.

**Fix.** Its box must also have been up for a whole retention, by the leader's own monotonic clock.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_box_that_returns_has_a_whole_retention_to_send_its_older_receipts`. Without the fix, the window
was released at once.

**Cost.** A window whose receipt will never come stays up to one retention longer after each absence of its box, and after each election.

**Tried.** Not built: going by the source's own receipt for an expired window. A box that was back briefly once before has such a receipt.
