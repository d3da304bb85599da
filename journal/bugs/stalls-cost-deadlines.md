# Windows miss their deadlines while every box stalls (open)

**Found by.** `xorcast-sim --overload`.

**How it showed.** With stalls of up to 1.2 or 2.5 s on all boxes for half of the time, two of three results came after their 15 s.

**Cause.** Every step waits for a stalled box. In the trace of seed 2 the leader stayed and no segment was blamed, but a round alone took 8 to 12 s.

**Fix.** None. The run no longer excuses it.

**Test.** `crates/sim/tests/storms.rs`: `known_issue_windows_miss_their_deadlines_while_every_box_stalls`.

**Cost.** None.
