# Far segments were missing from live results

**Found by.** An independent tester (a model).

**How it showed.** Two sound segments 200 ms away were called poor for good.

**Cause.** A sample takes three round trips, and was held against fixed times and the nearest segments.

**Fix.** Every box keeps its least round trip to each segment. Only the time beyond that counts, and the waits grow with it.

**Test.** The soundings have since [gone](../cut-off.md). `crates/schedule/src/cutoff/poor/tests.rs`: `far_segments_are_not_poor_until_their_route_is`.

**Cost.** Two pings a box every 10 s, while there is a schedule.
