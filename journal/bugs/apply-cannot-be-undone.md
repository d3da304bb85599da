# An `apply` that doubled the grid with wrong addresses could not be undone

**Found by.** An independent tester (a model).

**How it showed.** Three boxes got three more at which nothing listened. Ingest stopped, and `drain`, `revoke` and `rotate` all said that only 3 of 6
boxes answered.

**Cause.** A change needs most boxes, and those that had never run counted.

**Fix.** `authority.toml` notes the added boxes that have yet to answer a change. The `apply` that adds them does not count them, and neither does a
`revoke` that names them.

**Test.** `more_new_boxes_than_old_ones_can_be_taken_back_if_they_never_ran` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** Nothing measurable.

**Tried.** Refusing such an `apply` was weighed. A grid of one box could then never grow.

At first no command counted such boxes. An independent tester (a model) showed that, once they ran, 2 of 7 boxes passed for a majority, and two copies of
the folder split the grid.
