# Revoking most voters ended the log for good

**Found by.** An independent tester (a model).

**How it showed.** After two of three voters were revoked there was no leader, and `cluster recover` failed with all boxes up.

**Cause.** A recovery needed a majority of the old voters by number, and a number is never used again.

**Fix.** A voter that has left the grid counts like a wiped one, and the recovery names new voters among the boxes that answer. `status` says that it
is needed.

**Test.** `the_last_voter_goes_on_with_new_ones_after_the_others_are_revoked` and `new_voters_are_named_only_by_an_election_that_is_won` in
`crates/catalog/tests/cluster/forcing.rs`.

**Cost.** Nothing measurable.
