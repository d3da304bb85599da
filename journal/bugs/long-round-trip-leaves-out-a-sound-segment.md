# A late job left out a far, sound segment

**Found by.** An independent tester (a model).

**How it showed.** With 300 ms between two segments, every late job was cancelled for one without half of the input.

**Cause.** A sample takes three round trips, and was held against fixed times and the nearest segments.

**Fix.** Every box keeps its least round trip to each segment. Only the time beyond that counts, and the waits grow with it.

**Test.** The soundings have since [gone](../cut-off.md). `crates/schedule/src/cutoff/poor/tests.rs`: `far_segments_are_not_poor_until_their_route_is`.

**Cost.** Two pings a box every 10 s, while there is a schedule.
