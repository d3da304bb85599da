# `doctor` overlooked boxes that its folder did not list

**Found by.** An independent tester (a model).

**How it showed.** With an old `cluster.json` and 3 of 8 boxes dead, it said "5 of 5 boxes answered" and exited with 0.

**Cause.** It took the boxes from the file alone.

**Fix.** It also asks the grid for its boxes, and fails for any that it could not check. It no longer advises a forced recovery while some box leads.

**Test.** `doctor_names_the_boxes_that_its_folder_does_not_list` in `crates/xorcast/tests/processes/deployment/changes.rs`, and
`recovery_is_advised_only_while_no_box_leads`.

**Cost.** Nothing measurable.
