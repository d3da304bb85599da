# After an outage, readings in a spool were given up

**Found by.** An independent tester (a model).

**How it showed.** The grid was down for longer than `give_up_after_seconds`. A second after its start it gave up the backlog, and 31 final results were short.

**Cause.** The leader went by the date alone.

**Fix.** [Only time in which a source could deliver counts](../patience.md).

**Test.** `time_in_which_the_grid_was_down_does_not_count` in `crates/xorcast/tests/processes/spool/giving_up.rs`, and the test in `crates/node/src/presence.rs`.

**Cost.** After an outage, or once a box that has lately started leads, a silent source is given up later, by up to the option's value.
