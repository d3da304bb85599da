# Two copies of the operator's folder could leave boxes on different rosters for good

**Found by.** An independent tester (a model), by reading.

**How it showed.** In a test, one box had another copy's roster of the same serial number. It never took the change that withdrew a token, though the
command had promised that it would fetch it.

**Cause.** A box takes only a higher number, and a change without new keys was one roster.

**Fix.** Every change is at least two rosters, and the second is signed only once most boxes have the first. Only one of two copies can get that far,
and its second roster replaces the other's everywhere.

**Test.** `a_box_with_a_roster_from_another_copy_of_the_folder_follows_the_change_that_won` in `crates/xorcast/tests/processes/deployment/changes.rs`.

**Cost.** One more push to each box for `apply` and `token`.

**Tried.** An order among rosters of one number was weighed. The change that had failed could then undo the one that had succeeded.
