# A copy stayed for good on a box that had a collector of its own

**Found by.** An independent tester (a model).

**How it showed.** A dead box's file came again through its neighbour. After `revoke`, the final result had 300 of 200 rows.

**Cause.** To see whether the two had equal files before, the departure looked at the dates of all the neighbour's files.

**Fix.** It looks only at the equal ones. Where it drops no copy, the window now [waits for an operator](../equal-files.md).

**Test.** `crates/catalog/tests/state/departed.rs`: `a_departure_finds_the_copies_on_a_box_that_has_files_of_its_own`.

**Cost.** None.
