# An unfit leader won the election after its own hand-over

**Found by** the simulator, with the leader's brief threads hung.

**How it showed.** The old leader stood 9 ms after its hand-over and won. The window took three terms and 22 s.

**Cause.** A leader waits for nobody, so it may stand as soon as it has lost the lead, and its log is the longest.

**Fix.** It abstains for 6 s from the hand-over on, as a leader with a failing uplink does.

**Test.** `a_leader_that_hangs_does_not_win_the_election_after_its_hand_over`.

**Cost.** If no other voter can win, the log waits up to 6 s longer.

**Also checked.** The two requests that came with the self-examination need no cluster version. A voter of 0.8.0 calls them malformed. That counts as "no fitter than the leader", and a successor that misses the word of a thaw acts as it always did.
So a leader stays until most voters are upgraded and sound. `voters_that_cannot_examine_themselves_neither_unseat_a_leader_nor_get_the_lead` shows it.
