# A mended copy that went through another box counted twice

**Found by.** Reading.

**How it showed.** A refused file has rows that count. Its mended copy is sent through another box, while both are in the grid and the source still
feeds. `dismiss` keeps the rows, and the final result has them twice.

**Cause.** A file is known by its box. Only that box's files may be the copy, until the source is stopped or a box leaves.

**Fix.** **In part.** `dismiss` also reads the window's 16 newest files of other boxes that are large enough. If one has all the listed rows, it is refused
and names both. It withdraws nothing, since two boxes that feed side by side may have the same rows. **Open:** a copy that comes through another box
after `dismiss`, or with other values, or before 16 further files, or past its limits on reading. `declare-lost` does not look at all
(`known_issue_a_mended_copy_through_another_box_counts_twice_after_declare_lost`). That was found too late to be tried.

**Test.** `dismiss_asks_about_a_mended_copy_that_came_through_another_box` in `crates/xorcast/tests/processes/spool/refusals.rs`. What is left is
`known_issue_a_mended_copy_through_another_box_counts_twice_if_it_comes_after_the_rows_were_kept` in `crates/catalog/tests/state/mending.rs`.

**Cost.** The first `dismiss` of a file with listed rows reads up to 16 more files.

**Tried.** Weighed, not built: taking every box's files for possible copies would refuse every `dismiss` on a real grid, and let any late row hold the
window again. The log sees no rows, so to it a mended copy is like any box's backlog.
