# Two boxes left at once, after a drain that was cut short

**Found by.** An independent tester (a model).

**How it showed.** `drain x` was killed after it had saved its roster. Repeated, it said that x had left. `drain y` then removed both, and with s = 1
a file was lost.

**Cause.** Commands noticed a folder that was behind the boxes, but not one that was ahead, or one that had signed another roster with the same
number.

**Fix.** Each command first brings its last roster to the boxes, and refuses if they have another. A repeated `drain` waits for the repair.

**Test.** `a_drain_that_was_cut_short_is_finished_before_the_next` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** Each command downloads every box's roster.
