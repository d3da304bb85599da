# An ID can get a second output if every box that answers has an old disk (partly open)

**Found by.** An independent tester (a model).

**How it showed.** In two tests. Six of eight boxes start from old disks while the other two are away. Or the voters and all holders of an output are
wiped, 1,000 jobs after it, and recovery is forced.

**Cause.** In the first, every box that answers is in exactly the state of a grid that had a power cut before the job. In the second, a witness kept
only 1,000 IDs.

**Fix.** A witness moves older IDs to files of their own, and hands those in too. **The first case remains.** The log halts when one of the others returns.

**Test.** `an_old_id_is_not_used_again_although_the_voters_and_its_holders_are_all_wiped`, whose forerunner showed the second output, and
`an_id_is_used_again_while_every_box_that_answers_has_an_old_disk`, in `crates/catalog/tests/cluster/identity.rs`.
`known_issue_an_id_gets_a_second_output_if_every_box_returns_with_an_old_disk` there shows what remains.

**Cost.** Two schedules add about 2 MB a year to each box's disk, and nothing to its memory. A forced recovery that gives something up sends that from
every box: by reckoning, half a minute for each year on the full grid.

**Tried.** A filter of fixed size would refuse IDs that were never used, a schedule's among them.

## Why the first case has no fix

Take an image of every disk. In one history the power fails just then, and six of the eight boxes return. In the other a job commits first, and the six return on those images.
They hold the same bytes in both, and hear nothing from the other two. So any rule either refuses an ordinary power cut, or gives the job's ID away.

| Way | Why not |
|---|---|
| Wait for more boxes, or for all | It only raises the number of old disks that it takes. If all are old, nothing in the grid knows of the job. And one dead box would stop the grid at each power cut |
| Compare the clock with the log's last entry | An old image looks like a long power cut |
| Ask an operator at every start | The operator has no more to go by, and every power cut would cost forecasts |
| A counter that an image cannot set back, in a TPM or outside the grid | That would work, and the boxes are not known to have one |

A client that has the first result can tell, since the second has another digest.
