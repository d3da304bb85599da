# Open: a copy counts twice if its box leaves before the first

**Found by.** An independent tester (a model).

**How it showed.** Box A died, and its file came again through B. B was revoked, and then A. The final result kept 20 of 10 rows.

**Cause.** A departure looks for copies only on boxes that are still in the grid.

**Fix.** None yet. It was found too late to be tried.

**Test.** `crates/catalog/tests/state/departed.rs`: `known_issue_a_copy_counts_twice_if_its_box_leaves_before_the_first`.

**Cost.** None.
