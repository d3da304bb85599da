# A receiver that held much got no warning

**Found by.** An independent tester (a model).

**How it showed.** With 6,000 topics at 10 Mbit/s, Mosquitto dropped the end of its replay, and every visit failed. So did Alertmanager with 84,000 alerts of other grids (`other-grids-alerts-block-all-warnings`).

**Cause.** A visit had to read everything before it wrote.

**Fix.** [Topics are read by name, in parts](../read-back.md), and Alertmanager is asked only for the receiver's own labels.

**Test.** `a_receiver_that_holds_too_much_to_be_read_is_told_all_the_same`. The model's broker in `crates/warn/tests/levels` now drops most of each replay.

**Cost.** A broker gets a connection, and a heartbeat, for every 500 topics.
