# With s voters dead, a start waits (open), and gave no reason

**Found by.** An independent tester (a model).

**How it showed.** With two of five voters dead, a power cut or a restart left no leader, and `log_obstacle` was null.

**Cause.** A start needs three quarters of the voters, and only the boxes were counted for the reason.

**Fix.** `status` and `doctor` name the voters, and say that recovery may be forced. **The wait remains.**

**Test.** `a_start_that_lacks_voters_says_so_and_can_be_forced` and `known_issue_with_s_voters_dead_one_more_restart_leaves_no_leader` in
`crates/catalog/tests/cluster/forcing.rs`.

**Cost.** Nothing measurable.

## Why it must wait

Take five boxes that all vote, A to E, with s = 2. D and E are silent, and C has just booted.

| | What happened | If A, B and C go on |
|---|---|---|
| 1 | A and B were cut off for a while. D and E died, and C booted on its own disk | Nothing is lost |
| 2 | While A and B were cut off, C, D and E acknowledged a change. C booted on an older disk, and D and E were cut off | That change is lost |

A, B and C have the same memory and the same disks in both, so any rule makes them do the same in both. Each has s + 1 faults, for which the promise is a delay
or a refusal, and never a wrong answer. So they must wait in both. `an_old_disk_cannot_complete_a_running_minority` in `crates/catalog/tests/cluster/recovery.rs`
plays the second, and fails for any rule that goes on. Only an operator can know which it was.

## Tried

All were weighed, and none was built.

| Way | Why not |
|---|---|
| A bare majority and the witnesses | A grid of 2s + 1 boxes has no other witnesses. In a larger one a change may have just one, or none if it is not input. So every box that does not vote would have to answer, and on the full grid a dozen never do |
| s + 1 witnesses for each change, or more voters | That moves the limit. 2s + 3 voters outlast one restart, and a power cut needs 4s |
| Going on if the leader has heard the others all along | C may have helped D to lead since its last answer. Only a trusted clock could rule that out, and a paused box has none |
| A note in memory, outside the process, of what the voter has promised | It could vouch for the disk after a restart of the program, but not after a boot or a power cut. And a run that could not write the note leaves an old one, which would then vouch for an old disk |

Dead voters are replaced after 20 s if a box is spare. So on the full grid the wait needs them to die within that time before the start.
