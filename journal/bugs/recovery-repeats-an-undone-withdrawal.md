# A forced recovery repeated a withdrawal that had been undone

**Found by.** An independent tester (a model).

**How it showed.** The window was final with 20 of 30 rows.

**Cause.** Boxes kept the withdrawal, and not its undoing.

**Fix.** They keep both, and the later holds in whatever order they come.

**Test.** `a_withdrawal_that_was_undone_bars_its_file_no_longer_unless_it_was_made_again` in `crates/input/tests/rules/recovery.rs`.

**Cost.** A push into a window that has had a withdrawal waits for a sync on most boxes. It needs cluster version 2.
