# `drain` was refused while any object was short of copies

**Found by** a reading of the code (K64).

**How it showed.** On a grid where some box is always down, no box could be drained.

**Cause.** The survey gave one count for the whole grid.

**Fix.** It notes the keepers of what is short. `drain` is refused, and afterwards waits, only if its box is among them, or if a manifest cannot be read.

**Test.** `a_drain_minds_only_the_short_objects_that_its_own_box_keeps`.

**Cost.** None.
