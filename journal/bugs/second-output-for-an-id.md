# An ID can get a second output once no box that answers remembers the first (open)

**Found by.** An independent tester (a model).

**How it showed.** In two tests. Six of eight boxes start from old disks while the other two are away. Or the voters and all holders of an output are
wiped, 1,000 jobs after it, and recovery is forced.

**Cause.** In the first, every box that answers is in exactly the state of a grid that had a power cut before the job. In the second, a witness has
room for 1,000 IDs.

**Fix.** None. Both take more than s faults. No rule can refuse the first and still start after a power cut with a quarter of the boxes away. The log
halts when one of the others returns.

**Test.** `known_issue_an_id_is_used_again_while_every_box_that_answers_has_an_old_disk` and
`known_issue_an_old_id_is_used_again_once_the_voters_and_its_holders_are_all_wiped` in `crates/catalog/tests/cluster/identity.rs`.

**Cost.** None.

**Tried.** Weighed, and not built: every ID on every box, for ever. Two schedules add 70,000 a year to each box's memory, and 400 boxes would each
hand them all in before the log serves. A filter of fixed size would refuse IDs that were never used, a schedule's among them.
