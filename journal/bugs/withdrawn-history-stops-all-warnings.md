# One withdrawn file stopped all warnings for four weeks

**Found by.** An independent tester (a model).

**How it showed.** Every later forecast was void, and a feeder at ten times its rating got no warning.

**Cause.** A void result was not read.

**Fix.** A true row always raises. A void window that a query read as provisional counts as short, so warnings also end.

**Test.** `a_void_window_in_the_history_stops_neither_warnings_nor_their_end` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** A wrong file can raise a warning until its window has run again.
