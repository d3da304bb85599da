# A box that had left could not be stopped if a folder of it might be an archive

**Found by.** An independent tester (a model).

**How it showed.** `stop-feeding` asked for `start-feeding` first, which refused a box that had left. No later window was final.

**Cause.** Only that command did not look among the table's former boxes.

**Fix.** It finds its box as the other commands do.

**Test.** `crates/node/tests/node/sources.rs`: `a_source_of_a_box_that_has_left_can_be_announced`. It was not run without the fix, but the tester's
script was.

**Cost.** Nothing measurable.
