# A writer that answered pings and nothing else held its job for ever

**Found by.** A review (by a model) of waits that have no end. It was not seen on real boxes.

**How it showed.** In a test, a job whose writer never replied had no result after two minutes.

**Cause.** Only pings could replace a writer. The link's thread answers those, whatever the rest of the box does.

**Fix.** A writer is [judged against the others](../writers-beside-the-crews.md). Where too few finish for that, each has 20 s and ten times its part's airtime, and its successor twice as long.

**Test.** `crates/job/tests/waves/writers.rs`: `writers_that_answer_pings_and_nothing_else_are_replaced`.

**Cost.** A writer that is only slow may store its part too, which the sweep then removes.
