# Older lookup versions stayed on one segment

**Found by.** An independent tester (a model).

**How it showed.** A version that 0.4.0 had loaded was out of reach with its segment, also after the same file was loaded again. So was one loaded
while the other segments were away.

**Cause.** Only a load gave far shards, and the same contents make no new version.

**Fix.** Every survey asks whether a version could be read without the segment that has most of its keepers, with two shards to spare. Repair adds
what it lacks, by the same rule as a load.

**Test.** `a_version_that_lies_on_one_segment_gets_far_shards_and_keeps_them` in `crates/node/tests/node/upkeep/lookups.rs`. Without the fix its
margin there stayed at -2.

**Cost.** The leader fetches each such object once, at the least urgency.
