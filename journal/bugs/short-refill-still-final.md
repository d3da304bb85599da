# After a second expiry, one late row passed for a whole window

**Found by.** An independent tester (a model).

**How it showed.** A window of 900 rows expired. One late row was dismissed, and expired. After another and a `dismiss`, a job over that one row was
final.

**Cause.** The second expiry replaced the count of 900 with 1.

**Fix.** The highest count is kept. **Open:** for a pushed table without receipts, a window that expired under 0.4.0 has no count, and `dismiss` is
believed.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_short_refill_that_expires_does_not_lower_what_the_window_had`. The open case has none.

**Cost.** Nothing measurable.
