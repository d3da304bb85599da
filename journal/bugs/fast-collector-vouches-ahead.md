# A collector with a fast clock vouched for windows still to come

**Found by.** An independent tester (a model).

**How it showed.** Its box was then killed, and the next three windows were final without its readings.

**Cause.** A spool took receipts up to a day ahead, and a push any.

**Fix.** Once a spool sees a receipt for a window that has not begun, each waits until its window has closed. A pushed one is refused, and so is
`declare-lost` of a window that has not closed.

**Test.** `crates/spool/src/take_receipt.rs`: `once_a_receipt_comes_before_its_window_has_begun_each_waits_for_its_close`.
`crates/node/tests/node/sources.rs`: `nobody_vouches_for_a_window_that_is_still_to_come`.

**Cost.** A clock that is less than a window ahead is not noticed: a collector may rightly end its window a little early.
`known_issue_a_receipt_from_a_clock_that_is_less_than_a_window_fast_vouches_for_the_whole_window` in `crates/node/tests/node/sources.rs` shows it.

**Tried.** Holding every early receipt until the close was weighed. It says the same then, so the result would be as short. Refusing it would
stop every program that delivers an open window whole, as a replay does. Rows that follow make the window run again, and count in `later_rows` meanwhile.
