# Half-hourly meters closed their own window

**Found by.** An independent tester (a model).

**How it showed.** A final result had 0 of 100 answered rows.

**Cause.** A row counted at its interval's end, but lay in the window of its start. So it passed its own window, and was taken for a row of the next.

**Fix.** The front never passes the window of the row that it rests on. Files are cut by the rows' own times. If intervals reach across a close, their starts must pass it: the simulator's seed 2021 found that.

**Test.** `rows_that_end_a_long_interval_do_not_close_their_own_window` in `crates/sim/src/streams/stories/waiting.rs`.

**Cost.** Such a window is final with the next interval's rows.
