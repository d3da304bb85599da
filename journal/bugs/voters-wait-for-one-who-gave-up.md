# Voters waited 5 s for a leader or candidate that had given up

**Found by.** The simulator, with [heavy loss and struck leaders](heavy-loss-and-struck-leaders.md).

**How it showed.** A candidate lost its election, and for 4.5 s most voters refused every other canvass, and its own too. A leader that restarted at once was waited for as long.

**Cause.** A voter waits for the last box that led or stood, for up to 5 s if the link finds that box up. One that has itself been paused or cut off for some seconds has learned
to wait that long.

**Fix.** Only a box that neither leads nor stands canvasses. So a voter stops waiting for a box from which it gets a canvass. That changes when an election begins, and not who can win it.

**Test.** `patient_voters_do_not_wait_for_a_box_that_is_up_and_no_longer_leads` in `crates/catalog/tests/cluster/failover.rs`. Before the fix its write timed out.

**Cost.** None measured.
