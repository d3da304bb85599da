# A refused candidate held the election up for ten seconds

**Found by.** `xorcast-sim --storms --seed 52154`.

**How it showed.** The leader was behind 64 kbit/s, and another of five voters behind 80% loss. The three sound ones had no leader for 18 s.

**Cause.** One of the three refused the first candidate. That then needed the lossy voter, and told the others to wait for as long as its call was open.

**Fix.** After a refusal, a candidate counts only on voters that answer a ping within about a second. A slow disk does, so it is still waited for. A candidate that stalls itself gives up on nobody.

**Test.** `crates/sim/tests/storms.rs`: `a_refused_candidate_does_not_wait_for_a_voter_behind_a_lossy_uplink`.

**Cost.** A ping each heartbeat to voters that have yet to answer, after a refusal.
