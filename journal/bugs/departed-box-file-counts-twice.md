# A file counted twice when its box had left, and another box sent it again

**Found by.** Reading.

**How it showed.** Not seen in a run.

**Cause.** A file is known by its box and its bytes.

**Fix.** The leader tells the log which feeders have left the grid. The same bytes from another box take the place of such a box's listings, and are
refused if they were withdrawn there.

**Test.** `crates/catalog/tests/state/departed.rs`: `a_file_of_a_box_that_has_left_counts_once_when_another_box_sends_it_again`. It needs the new
entry, so it cannot run without the fix.

**Cost.** The old box must have left, by up to 5 s, before the file comes again. Two boxes of the grid that send the same bytes both count.
