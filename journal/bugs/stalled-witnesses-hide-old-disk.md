# Stalled witnesses hid an old disk

**Found by.** An independent tester (a model).

**How it showed.** A window was final with 1,790 of 1,800 rows.

**Cause.** Only two neighbours were told, and their silence was taken for no news.

**Fix.** Every 500 ms twice as many more are told, of other segments too. The head names the usual two, and after a start the box passes nothing until one has answered.

**Test.** `an_old_disk_is_noticed_though_the_next_boxes_stall...` and `a_restarted_box_waits_for_its_witnesses` in `crates/sim/src/streams/stories/disks.rs`.

**Cost.** If both stay away for a quarter of an hour after the box's start, its windows need an operator. A box that hears nobody still has no witness.
