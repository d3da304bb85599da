# A revision had every segment ask a lossy one

**Found by.** An independent tester (a model), in a storm on 2,000 boxes and then on 12 x 4 with 80% loss.

**How it showed.** The revision's order did not reach the lossy segment. All others had theirs, and asked it for layers that it had not cut, for as long as the loss lasted.

**Cause.** All orders go out at once, also for a segment that the last job has just left out.

**Fix.** Such a segment gets its order first, without its crew. The others get theirs once it has cut.

**Test.** `crates/job/tests/waves/exchange.rs`: `a_job_that_takes_a_segment_back_in_orders_no_other_until_that_has_cut`.

**Cost.** A job that takes a segment back in takes a round trip and that segment's cut longer.

**Still open.** The lone order has no time limit of its own. Once the segment has cut, the others ask it through the loss. A new leader does not know what the last job left out.
