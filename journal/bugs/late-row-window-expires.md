# A window expired while its late rows waited for an absent box's next receipt

**Found by.** An independent tester (a model).

**How it showed.** The box went down in mid-window, with one late row delivered. That row's window never got a final result.

**Cause.** A file that no receipt named was not among what a source owes.

**Fix.** It is, until the box has been up for a whole retention.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_window_waits_for_a_box_that_went_away_before_a_receipt_named_its_late_rows`. Without the fix it
was not spared.

**Cost.** One more window is kept for such a box.
