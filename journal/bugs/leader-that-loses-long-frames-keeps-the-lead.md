# A leader whose entries got nowhere kept the lead

**Found by.** An independent tester (a model).

**How it showed.** The leader's port lost every datagram over 500 bytes, and the whole grid stopped.

**Cause.** Its heartbeats passed, and ports were compared only when those were late.

**Fix.** Ports are also compared when entries have waited 2 s and none has committed. A leader whose port is at fault falls silent.

**Test.** `crates/catalog/tests/cluster/failover.rs`: `a_leader_whose_port_loses_long_frames_gives_up_the_lead`.

**Cost.** Four echoes every 5 s while the log stands still.
