# One result that was written off stopped a follower for good

**Found by.** An independent tester (a model).

**How it showed.** A follower that was behind waited at that window for ever, while `doctor` was content.

**Cause.** Its rows were answered as unavailable, which a follower tries again.

**Fix.** They are answered as not found, with the reason. The follower warns, goes on, and keeps the change beside its cursor (`xorcast/src/follow/place.rs`). It asks again whenever it has nothing else to do, since the disks may return.

**Test.** `a_follower_passes_a_result_that_is_written_off_and_copies_it_when_its_disks_return`.

**Cost.** One more read of the catalog for each result. A query of `results.NAME` that takes in such a window still fails until it is backfilled.
