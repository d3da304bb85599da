# After a power cut, an old disk went unnoticed

**Found by.** An independent tester (a model).

**How it showed.** 50 answered rows were missing from a final window.

**Cause.** Witnesses kept marks in memory.

**Fix.** They sync them before they answer.

**Test.** `an_old_disk_is_noticed_after_a_power_cut` in `crates/sim/src/streams/stories/disks.rs`.

**Cost.** A 202 takes two syncs in turn, and two more disks sync for it.
