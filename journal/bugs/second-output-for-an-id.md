# An ID can get a second output if every box that answers has an old disk (partly open)

**Found by.** An independent tester (a model).

**How it showed.** In two tests. Six of eight boxes start from old disks while the other two are away. Or the voters and all holders of an output are
wiped, 1,000 jobs after it, and recovery is forced.

**Cause.** In the first, every box that answers is in exactly the state of a grid that had a power cut before the job. In the second, a witness kept
only 1,000 IDs.

**Fix.** A witness moves older IDs to files of their own, and hands those in too. **The first case remains.** It takes more than s faults, and no rule
can refuse it and still start after a power cut with a quarter of the boxes away. The log halts when one of the others returns.

**Test.** `an_old_id_is_not_used_again_although_the_voters_and_its_holders_are_all_wiped`, whose forerunner showed the second output, and
`known_issue_an_id_is_used_again_while_every_box_that_answers_has_an_old_disk`, in `crates/catalog/tests/cluster/identity.rs`.

**Cost.** Two schedules add about 2 MB a year to each box's disk, and nothing to its memory. A forced recovery that gives something up sends that from
every box: by reckoning, half a minute for each year on the full grid.

**Tried.** A filter of fixed size would refuse IDs that were never used, a schedule's among them.
