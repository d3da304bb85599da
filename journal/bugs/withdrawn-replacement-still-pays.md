# A replacement that was withdrawn went on paying

**Found by.** An independent tester (a model).

**How it showed.** A file of eight windows was replaced by one of four, which was then withdrawn too. The other four windows stayed final with 1 row of 4.

**Cause.** A payment deleted the debt, and nothing noted which files had made it.

**Fix.** Each file of the load notes the times that it paid for, and its own debt takes them in. If a copy of it stays, the note passes to that.

**Test.** `a_withdrawn_replacement_owes_all_that_it_paid_for_unless_its_copy_stays` in `crates/input/tests/rules/loads.rs`, and the twin in `crates/naive/src/loads.rs`.

**Cost.** A few bytes for each such file. Payments from before version 4 have no note.

**Tried.** Weighed, and not built: opening the first debt again. The next mended file would then have had to name every earlier try.
