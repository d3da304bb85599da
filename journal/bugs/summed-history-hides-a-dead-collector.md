# A summed history hid a dead collector

**Found by.** An independent tester (a model).

**How it showed.** An earlier result added two schedules and counted one. A missed window of the other cleared the warning.

**Cause.** Only the alert's own window was followed down the chain.

**Fix.** Earlier results are followed down too.

**Test.** `an_earlier_result_is_judged_down_the_chain` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** An island cannot do that, and leaves such warnings to the grid.
