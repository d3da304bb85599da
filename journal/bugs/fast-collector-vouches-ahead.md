# A collector with a fast clock vouched for windows still to come

**Found by.** An independent tester (a model).

**How it showed.** Its box was then killed, and the next three windows were final without its readings.

**Cause.** A spool took receipts up to a day ahead, and a push any.

**Fix.** Once a spool sees a receipt for a window that has not begun, each waits until its window has closed. A pushed one is refused, and so is
`declare-lost` of a window that has not closed.
That left clocks that are less than a window fast. A spool tells those from a program that ends its window early on purpose by the receipt's own date:
it is after the close, while the grid's time is before it. Such a receipt waits for one that is written after the close, and for the files before that.

**Test.** `crates/spool/src/take_receipt.rs`: `once_a_receipt_comes_before_its_window_has_begun_each_waits_for_its_close`.
`crates/node/tests/node/sources.rs`: `nobody_vouches_for_a_window_that_is_still_to_come`.
`crates/xorcast/tests/processes/spool/finality.rs`: `a_receipt_from_a_clock_that_is_fast_waits_for_the_rows_that_follow_it`. It fails with the earlier program.

**Cost.** While a clock is fast, final results come up to two windows late. **Open:** a pushed receipt has no date, and a box that first sees a
receipt after the close, as after a restart, cannot tell that it came early.
`known_issue_a_pushed_receipt_from_a_clock_that_is_less_than_a_window_fast_vouches_for_the_whole_window` in `crates/node/tests/node/sources.rs` shows the first.

**Tried.** Holding every early receipt until the close was weighed. It says the same then, so the result would be as short. Refusing it would
stop every program that delivers an open window whole, as a replay does. Rows that follow make the window run again, and count in `later_rows` meanwhile.
