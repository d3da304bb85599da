# After a failover, a final waited for the next reading

**Found by.** An independent tester (a model).

**How it showed.** Meters that report every 5 minutes waited that long, and not 10 s.

**Cause.** The log counts those 10 s in the rows' time.

**Fix.** After 10 s by its clock, the box that the source now writes through lets go in the name of a silent box that holds no rows. The log ignores that if the box has spoken meanwhile.

**Test.** `a_dead_box_that_held_no_rows_is_waited_for_ten_seconds_by_the_clock` in `crates/sim/src/streams/stories/waiting.rs`.

**Cost.** None.
