# A mended copy that goes through another box counts twice (open)

**Found by.** Reading.

**How it showed.** A refused file has rows that count. Its mended copy is sent through another box, while both are in the grid and the source still
feeds. `dismiss` keeps the rows, and the final result has them twice.

**Cause.** A file is known by its box. Only that box's files may be the copy, until the source is stopped or a box leaves.

**Fix.** None. The manual says to send the copy through the same box. Otherwise `table withdraw` the refused file.

**Test.** `crates/catalog/tests/state/mending.rs`: `known_issue_a_mended_copy_through_another_box_counts_twice_while_both_boxes_feed`.

**Cost.** None.

**Tried.** Two ways were weighed, and neither was built. Taking every box's files for possible copies would refuse every `dismiss` on a real grid, and
let any late row hold the window again. Comparing rows with other boxes' files could lose rows, since two boxes that feed side by side may have the
same ones, and both count.
