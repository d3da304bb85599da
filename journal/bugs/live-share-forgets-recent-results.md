# A live share forgot three of four results

**Found by.** An independent tester (a model).

**How it showed.** A feeder that lacked 90% had a live share of 0.

**Cause.** When a key's highest count was four results old, the newest took its place.

**Fix.** The counts after the highest are kept, and the highest of those takes its place.

**Test.** `crates/live/src/shares.rs`: `the_highest_count_gives_way_to_the_highest_of_those_after_it`.

**Cost.** About 50 bytes on every box for each key whose highest count is not its newest.
