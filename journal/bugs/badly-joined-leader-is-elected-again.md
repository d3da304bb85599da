# A leader that had lost most voters was elected again

**Found by.** `xorcast-sim --storms --seed 1165`, once cluster version 2 had changed the timings.

**How it showed.** It stepped down on its bad link, and led again at once.

**Cause.** It was the first to canvass.

**Fix.** It lets its first granted canvass pass, so that another voter can stand.

**Test.** That seed, in `crates/sim/tests/storms.rs`.

**Cost.** A few heartbeats, if no other voter can win.
