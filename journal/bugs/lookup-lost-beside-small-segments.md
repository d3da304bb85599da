# A lookup table was lost with its segment if the others were small

**Found by.** An independent tester (a model).

**How it showed.** With segments of 10, 3 and 3 boxes, the small ones got no result without the large one.

**Cause.** k was chosen for the cell alone, and the other segments had fewer boxes than that.

**Fix.** A lookup's k is at most two less than the boxes outside the largest segment. Repair places an older version anew.

**Test.** `small_segments_can_read_a_version_that_a_large_one_loaded` in `crates/node/tests/node/upkeep/lookups.rs`. Without the fix both margins were
negative.

**Cost.** On such a grid a lookup table takes more flash: at k = 1, a whole copy on each box of its cell.
