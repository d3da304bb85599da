# A voter that could not write was ready

**Found by.** An independent tester (a model).

**How it showed.** A voter with a full disk had fallen behind, and `/ready` gave 200.

**Cause.** `/ready` did not look at the disk.

**Fix.** It fails while the log cannot be written, or a write is long overdue.

**Test.** `a_voter_that_cannot_write_is_not_ready` in `crates/node/tests/node/upkeep.rs`.

**Cost.** Nothing measurable.
