# One write took every voter past its memory

**Found by.** An independent tester (a model).

**How it showed.** It had 520,000 windows.

**Cause.** Only loads had a limit of windows.

**Fix.** A write has the same limit, and gets 413 above it.

**Test.** `a_write_has_no_more_windows_than_a_load` in `crates/sim/src/streams/stories/waiting.rs`.

**Cost.** None. Many writes can still add up to as many windows, as many loads can.
