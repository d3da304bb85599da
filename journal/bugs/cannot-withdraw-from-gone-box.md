# A retired box's file could not be withdrawn

**Found by.** An independent tester (a model).

**How it showed.** `there is no box`, by name and by number.

**Cause.** A box that had left was known only while it owed receipts.

**Fix.** Any box in the table's ledger is known by its number.

**Test.** `crates/node/tests/node/sources.rs`: `a_withdrawal_reaches_the_log_when_its_box_has_left_the_grid`.

**Cost.** Nothing measurable.
