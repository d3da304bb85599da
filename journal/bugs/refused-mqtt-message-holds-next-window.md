# A refused message held only the next window

**Found by.** An independent tester (a model).

**How it showed.** A logger's message came within the lateness and was refused whole. Its window was final with 100 of 120 rows.

**Cause.** Rows without a time counted only against the windows of other meters' rows beside them.

**Fix.** They also count against every window that the source is within its lateness of.

**Test.** `one_without_also_counts_against_the_windows_that_are_still_open` in `crates/stream/src/skips.rs`.

**Cost.** Such a row just after a close holds two windows for an operator.
