# Wrong clocks at a gap's edge hid it

**Found by.** The simulator, `--streams`.

**How it showed.** A window was final in spite of an outage, or of a lost disk.

| Seeds | Cause | Fix |
|---|---|---|
| 2200, 2272, 2357 | A clock that was slow by less than the silence shortened the gap | A meter whose part of a write is early at both ends covers nothing, however little |
| 2041 | A box that had just started had not judged a fast meter, and the outage bore it out | One whose part of a write is late at both ends is fast from the start |
| 2073 | So did a sender that came back from other boxes | Rows after a leap bear nothing out. Nor do a suspect's own rows count when they come again |
| 2360 | A disk was lost before the log had heard how far ahead its rows were | The box says that before its first answer, and has a write listed first if it is further ahead |

**Test.** Those seeds in `crates/sim/tests/service.rs`. `clocks_that_are_slow_by_less_than_the_silence_do_not_shorten_a_gap` and the next in `crates/stream/src/front/tests.rs`.

**Cost.** A write with a newly fast meter waits for the log, once.
