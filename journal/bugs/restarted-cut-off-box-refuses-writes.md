# A box that restarted while it was cut off refused all writes

**Found by.** An independent tester (a model).

**How it showed.** 503 until the link was back.

**Cause.** A write needed three clocks that agree.

**Fix.** The box goes by its own clock until then. If that would set a row aside, the write gets 503. A real box must still have heard one other box.

**Test.** `a_box_that_restarts_while_it_is_cut_off_goes_on_taking_writes` in `crates/sim/src/streams/stories/definitions.rs`, and `a_restarted_box_takes_writes_again_once_it_hears_any_other` in `crates/xorcast/tests/processes/deployment/streams.rs`.

**Cost.** None.
