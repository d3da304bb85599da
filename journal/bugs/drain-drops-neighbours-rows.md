# Draining a box dropped its last file if a neighbour had the same bytes

**Found by.** An independent tester (a model).

**How it showed.** Two boxes fed equal files side by side. When one left, the last window's final result went from 20 rows to 10.

**Cause.** The fix for [copies that come before a departure](copy-just-after-drain-doubles.md) took every equal file after a box's last delivery for a
copy.

**Fix.** Two boxes that had equal files before that delivery are neighbours, and keep them all.

**Test.** `crates/catalog/tests/state/departed.rs`: `two_boxes_that_had_the_same_bytes_before_keep_both_their_last_files_when_one_leaves`. Without the
fix the last window had half its rows.

**Cost.** Two boxes whose only equal files are the last ones of the box that leaves still pass for a failover. Nothing in the log tells them apart.
