# A snapshot that took over 20 s never arrived

**Found by.** An independent tester (a model).

**How it showed.** A dead voter was never replaced, and a wiped one never caught up. It was found three times, also as
`slow-snapshot-never-replaces-voter` and `wiped-voter-never-catches-up`.

**Cause.** A box that was receiving a snapshot counted as stuck. Parts had 4 MiB on any link, and one timeout began the transfer again.

**Fix.** Parts follow the share, resume, and count as progress. All receivers share one copy on the leader.

**Test.** `a_spare_whose_snapshot_takes_over_a_minute_carries_the_log_when_a_second_voter_dies`, `a_dead_voter_is_replaced_however_long_the_snapshot_takes` and `a_wiped_voter_resumes_its_snapshot_after_a_break_and_keeps_its_place` in
`crates/catalog/tests/cluster/transfers.rs`. The script for the wiped voter sent 10.9 MB for a snapshot of 9.1 MB.

**Cost.** Nothing measurable.
