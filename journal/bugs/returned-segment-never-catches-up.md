# A segment that came back from a cut never caught up

**Found by.** An independent tester (a model).

**How it showed.** 3 x 6 boxes at 2 Mbit/s, with 45% of the air in use. One segment was cut off for 45 s. 209 s after its return its air was 94% full, and none of 8 windows was final.

**Cause.** The full segment was called poor and set apart. Its boxes then broadcast each file twice, once for the log and once for live results, which took 34 to 45% of the air. That kept it full, and so poor.

**Fix.** An offer to live results and the listing share one broadcast, whichever comes first ([the design](../unlisted-files.md)). Work whose new input fills a segment for over 5 s is not urgent, so its queue is not taken for stragglers.

**Test.** The tests of a [late listing](late-listing-stores-the-file-again.md) cover the shared store. The offer's use of it has no test of its own, and was checked on real boxes only.

**Cost.** A table that survives the loss of its segment still broadcasts twice while that is set apart, since an offer must not wait for shards that cross the uplink. So does a stream. A full segment can still be called poor for a few seconds.

**Tried.** Offering files only while somebody reads live results was weighed. A control room always reads.
