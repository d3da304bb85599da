# Just after a power cut, the loss of s voters left no leader (partly open)

**Found by** an independent tester (a model).

**How it showed.** Of seven voters, one was 300 ms away. The first leader and two others died at once, and no ingest worked again.

**Cause.** The far voter had yet to be admitted, so its vote did not count towards a bare majority.

**Fix.** A candidate notes the runs that answered its survey, and names them in each admission. Its election came after their start, which is all that an admission shows. So a voter that has caught up with it takes their votes as proven. No quorum is lower. **If the leader dies before any voter has caught up, the log still waits,** as [with s voters dead at the start](k24-s-voters-and-a-start.md): nobody that is left knows that there was an election.

**Test.** `a_far_voter_counts_after_a_power_cut_though_its_leader_dies_before_admitting_it`.

**Cost.** Nine bytes for each voter in an admission.
