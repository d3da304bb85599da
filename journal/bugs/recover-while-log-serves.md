# `cluster recover` started a second log beside one that served

**Found by.** An independent tester (a model).

**How it showed.** Two wiped former voters were cut off. `doctor` advised a recovery, they started an empty log, and it replaced the real one.

**Cause.** A recovery went by however few boxes the asked one heard, and an empty log took the founders for its voters.

**Fix.** It needs most boxes, and three quarters to give anything up. Witnesses note who the voters are, and most of those must answer or be revoked.
A box that hears half or fewer advises no recovery.

**Test.** `boxes_that_are_cut_off_start_no_second_log` and `empty_founders_do_not_stand_in_for_the_voters_that_replaced_them` in
`crates/catalog/tests/cluster/forcing.rs`.

**Cost.** One note on every box when the voters change. 0.4.0 cannot read a witness file that has one.
