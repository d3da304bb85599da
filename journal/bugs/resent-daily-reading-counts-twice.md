# A day of 25 hours got another key in another batch

**Found by.** An independent tester (a model).

**How it showed.** A write that was sent again in other batches gave 1,500 kWh for 1,000.

**Cause.** The start of such an interval went by the other rows of its write.

**Fix.** In a write it goes by the row alone: an end on the local clock's grid follows that clock. A file still goes by its other rows.

**Test.** `crates/table/tests/writes.rs`: `a_day_of_25_hours_has_one_start_in_any_batch`.

**Cost.** Streams of meters that ignore summer time need a table with a fixed offset.
