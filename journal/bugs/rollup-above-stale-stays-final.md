# A roll-up over one that could not follow a revision stayed final

**Found by.** Reading.

**How it showed.** In a test, the roll-up that had lost its lookup version was withheld, and the two above it were still served.

**Cause.** A roll-up looked only at whether the results that it read had been revised. One that cannot run again never is.

**Fix.** The log notes the roll-ups that cannot run again, and those above them. Each is void, with `revised_input`, while one that it read is.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_roll_up_over_one_that_cannot_follow_a_revision_is_withheld_too`.

**Cost.** One number for each such job.
