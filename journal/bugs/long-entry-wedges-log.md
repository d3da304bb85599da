# One long entry stopped the log for good

**Found by.** An independent tester (a model).

**How it showed.** After a receipt of 1 MiB at 1 Mbit/s no write succeeded, and after a restart there was no leader.

**Cause.** The entry went whole to all voters at once, under a timeout that ignored its size, and began again each time.

**Fix.** A long command travels in parts that resume (`raft/parcel.rs`), and counts as progress. A proposal's deadline grows with its size. Long
proposals wait for room on the leader, so those that are given up never enter the log. The stored entry is the same, so a log that is stuck comes
back.

**Test.** `a_long_entry_crosses_a_thin_link_within_the_usual_deadline_and_changes_no_voter`, `a_log_that_ends_in_a_long_entry_starts_on_a_thin_link`
and `long_proposals_that_were_given_up_do_not_pile_up_in_the_log` in `crates/catalog/tests/cluster/transfers.rs`. It was found twice, also as
`large-entry-stops-log`.

With the real program, a grid that was stuck under 0.4.0 took writes again 34 s after it was stopped for the upgrade.

**Cost.** Two more round trips for an entry of over 40 ms of airtime.
