# A stream's first receipt vouched for rows that had expired

**Found by.** An independent tester (a model), by reading.

**How it showed.** A window expired before its source had passed the close. One more row and a `dismiss` made it whole.

**Cause.** The times that a stream has covered outlive its rows.

**Fix.** From cluster version 2 on, a window that has expired gets no receipt from a stream.

**Test.** `rows_that_have_expired_earn_no_receipt` in `crates/input/tests/rules/streams.rs`.

**Cost.** If all its rows are sent again, it needs `declare-lost` as well as `dismiss`, as one does that had its receipt.
