# A box that restarted called its dead neighbours up

**Found by.** `xorcast-sim --islands`, and an independent tester (a model), who found the cause on real programs.

**How it showed.** An island passed over a segment for a minute after its only living box had restarted. A feeder with meters on both sides got no warning meanwhile.

**Cause.** A new monitor knew of no box that was down, and told the other segments so for 0.3 s. The dead then counted as boxes that come and go, and more than s of those prove a segment poor.

**Fix.** A monitor that has inherited no findings tells other segments nothing until each neighbour has been heard or found down.

**Test.** `boxes_that_restart_do_not_bring_back_their_dead_neighbours` in `crates/net/tests/link/health.rs`.

**Cost.** A segment with dead boxes comes back 0.3 s later after all of its living ones have restarted.

**Tried.** The first summary at first went out 30 ms after the roll call, and all later ones kept that distance. That took a test of a 1 Mbit/s segment just past its limit, and would have woken each monitor twice as often. The two are in step again.
