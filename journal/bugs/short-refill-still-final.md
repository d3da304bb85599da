# After `dismiss`, one late row passed for an expired window

**Found by.** An independent tester (a model).

**How it showed.** A pushed window of 900 rows expired. After one late row and a `dismiss`, a job over that row was final. That was so if the window
had expired under 0.4.0, or if an earlier late row had expired in its turn.

**Cause.** A second expiry replaced the count of 900 with 1. And in a table without receipts, a window without a count was taken for whole.

**Fix.** The highest count is kept, and a short refill leaves none. A window of unknown size needs a receipt, or `declare-lost`, which makes its
missing share null.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_short_refill_that_expires_does_not_lower_what_the_window_had` and
`dismiss_alone_does_not_make_a_window_whole_whose_size_is_unknown`. The job was accepted before.

**Cost.** One more command, to fill a window that expired before release 0.5.0.
