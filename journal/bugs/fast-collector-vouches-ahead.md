# A collector with a fast clock vouched for windows still to come

**Found by.** An independent tester (a model).

**How it showed.** Its box was then killed, and the next three windows were final without its readings.

**Cause.** A spool took receipts up to a day ahead, and a push any.

**Fix.** Once a spool sees a receipt for a window that has not begun, each waits until its window has closed. A pushed one is refused, and so is
`declare-lost` of a window that has not closed.
That left clocks that are less than a window fast. A spool tells those from a program that ends its window early on purpose by the receipt's own date:
it is after the close, while the grid's time is before it. Such a receipt waits for one that is written after the close, and for the files before that.
A box that first sees a receipt after the close, as after a restart, takes its own clock's lead off that date. `ingest` sends the receipt's date and its own
time, and the box refuses a receipt that was written early, however late it is sent. A further receipt from 2 s before the close still got through, and gave 8 of 10 rows. So the
grid's 2 s of doubt now count against a clock that is known to be fast.
An independent tester (a model) later restarted a box that held such a receipt, and got 12 of 20 rows as final: the hold was only in memory. A mark beside the receipt would miss a spool that
is restored without its dates, and one in the log would cost an entry for each window. So the box renames it to `WINDOW.early-8000ms.receipt`. A box that was down
goes by the file's change time, which a copy cannot keep. A pushed receipt without a date counts as dated at the close, so it is refused while its window is open.

**Test.** `crates/spool/src/take_receipt.rs`: `once_a_receipt_comes_before_its_window_has_begun_each_waits_for_its_close`.
`crates/spool/src/fast_clocks.rs`: `a_box_that_first_sees_a_receipt_after_the_close_goes_by_its_own_clock`.
`crates/node/tests/node/sources.rs`: `nobody_vouches_for_a_window_that_is_still_to_come` and `a_pushed_receipt_that_a_fast_clock_wrote_before_the_close_is_refused_even_after_it`.
`crates/xorcast/tests/processes/spool/finality.rs`: `a_receipt_from_a_clock_that_is_fast_waits_for_the_rows_that_follow_it` and
`ingest_refuses_a_receipt_that_is_dated_after_a_close_still_to_come`.

**Cost.** While a clock is over 2 s fast, a spool's final results come up to two windows late, and a pusher's receipts are refused. **Open:** a receipt that is written
early and first seen after the close, without a date or by a clock that the box cannot compare with its own. Nothing tells it from a right one.

**Tried.** Holding every early receipt until the close was weighed. It says the same then, so the result would be as short. Refusing every one would
stop every program that delivers an open window whole, as a replay does. Rows that follow make the window run again, and count in `later_rows` meanwhile.
