# A leader whose disk hung kept the lead

**Found by.** An independent tester (a model).

**How it showed.** With its disk frozen, a job that spilled was still running after 120 s.

**Cause.** A leader handed over only after a write had failed.

**Fix.** It hands over when the others have committed for 3 s while it synced nothing (`fitness.rs`). A write that is long overdue counts as failing.

**Test.** `a_leader_whose_disk_hangs_hands_over_and_is_replaced` in `crates/catalog/tests/cluster/disks.rs`.
`the_lead_does_not_go_round_when_all_disks_are_slow` guards the other side.

**Cost.** Nothing measurable.
