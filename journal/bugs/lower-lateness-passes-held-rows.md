# A lower lateness could make a window final without rows that a box held

**Found by.** An independent tester (a model), by reading.

**Cause.** A box that ended a file before a write said that it had listed as far as that write reached. That was safe only by the lateness of the moment.

**Fix.** It stops short of the close of the write's first window.

**Test.** `nor_of_one_that_a_lower_lateness_would_make_due` in `crates/stream/src/cutter.rs`.

**Cost.** None.
