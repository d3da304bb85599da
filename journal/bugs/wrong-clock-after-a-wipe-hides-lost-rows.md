# A wrong clock after a wipe hid lost rows

**Found by.** An independent tester (a model).

**How it showed.** A wiped box came back an hour slow, and the window was final with 110 of 150 rows. With a fast clock no later window became final (`fast-clock-after-a-wipe-ends-final-results`).

**Cause.** It dated its loss by its own clock, before it had asked for the grid's time.

**Fix.** A stream's word waits for the grid's time.

**Test.** `a_wiped_disk_is_noticed_though_its_box_starts_with_a_slow_clock` in `crates/sim/src/streams/stories/disks.rs`.

**Cost.** A box's first word waits for one survey of the clocks.
