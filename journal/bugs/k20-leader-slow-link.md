# A leader with a slow port held up every job

**Found by.** An independent tester (a model).

**How it showed.** With its port at 256 kbit/s, jobs of 0.2 s had no result after 45 s.

**Cause.** A leader knew only of stalls of its own process.

**Fix.** When its heartbeats are late, two voters time an echo from it and from a neighbour, and it hands over if both find it much slower. The
script's jobs then took 0.3 to 3.1 s.

**Test.** `a_leader_hands_over_if_its_own_port_is_slow_and_not_if_the_whole_segment_is` in `crates/catalog/tests/cluster/failover.rs`.

**Cost.** 40 ms of airtime every 5 s while heartbeats are late.
