# A monitor that lost its route made its whole segment seem dark

**Found by.** An independent tester (a model).

**How it showed.** First results had 8 rows of 11 in 12 of 13 windows, with one faulty box and s = 1.

**Cause.** Only the monitor answered other segments. Its followers passed their questions on to it, and heard no reason to replace it.

**Fix.** A follower that is asked answers itself, with the findings of the last roll call. It does so only while that is fresh, and after its own first second. The frame is one that 0.8.0 knows.

**Test.** `a_monitor_without_a_route_darkens_no_segment` in `crates/net/tests/link/health.rs`.

**Cost.** None while the monitor is sound. Otherwise the others ask three times a second, and hear news that much later.

**Weighed.** That the follower also takes over. But one segment behind a lossy uplink seeks all others all the time, and would change every monitor of the grid again and again.
