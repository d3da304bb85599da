# After a restart, one fast meter closed a window

**Found by.** An independent tester (a model).

**How it showed.** It was final with 387 of 405 readings.

**Cause.** The first meter that a box heard was all that it knew.

**Fix.** A sole meter must have come twice. See [the watermark](../stream-watermark.md).

**Test.** `the_first_row_after_a_start_passes_nothing` in `crates/stream/src/front/tests.rs`.

**Cost.** After a restart or failover, a source of one meter may be final a reading later.
