# With s voters dead, a start waited and gave no reason

**Found by.** An independent tester (a model).

**How it showed.** With two of five voters dead, a power cut or a restart left no leader, and `log_obstacle` was null.

**Cause.** A start needs three quarters of the voters, and only the boxes were counted for the reason.

**Fix.** `status` and `doctor` name the voters, and say that recovery may be forced. **The wait remains.** No box can tell dead voters from ones that
are cut off and hold a commit which a restarted voter has forgotten.

**Test.** `a_start_that_lacks_voters_says_so_and_can_be_forced` and `known_issue_with_s_voters_dead_one_more_restart_leaves_no_leader` in
`crates/catalog/tests/cluster/forcing.rs`.

**Cost.** Nothing measurable.

**Tried.** A start by a bare majority and the witnesses was weighed. It trusts the disk of the one box that witnessed a file.

Nor can the voters that kept running go on alone. Take five, A to E, of which D and E are silent and C has restarted. In one history D and E are dead.
In another, A and B were cut off, C, D and E elected D and committed, C came back on an older disk, and now D and E are cut off. A, B and C have the
same memory and disks in both, so they must do the same, and in the second they would lose a commit. Witnesses that kept running do not close the gap: the
one that noted the commit may be cut off with D. Even if all answer, C has forgotten its vote for D, so D may still count on C and overwrite what A commits.

That last step has a gap: A could stand again in a far later term, after which C refuses D. But it helps only if every change has a witness among the
boxes that answer. Today a change may have one witness, or none if it is not input, so all boxes that do not vote would have to answer, and a dozen never
do. Giving each change s + 1 witnesses makes voters of them. More voters move the limit and do not remove it: 2s + 3 outlast one restart, and a power
cut needs 4s. Dead voters are replaced after 20 s, so the wait needs them to die within that time before the start.
