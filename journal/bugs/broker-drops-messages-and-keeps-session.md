# A broker can drop messages and keep the session

**Found by.** Independent testers (models).

**How it showed.** The broker was killed between its saves, or its queue filled while the collector ran on another box. A window was final without messages that left no gap.

**Cause.** MQTT says only whether the session is there.

**Fix.** Only for a collector that goes back to its old folder. At each connection it leaves a mark with the time of its last message. If the log shows that the source has had a break since then, and has gone on, the box reports a loss. So it does if another box has fed the source for over `silence_seconds` since then, as a stand-in does that began before the first collector stopped: those rows would hide the gap. Collectors that share a source so need an operator after a longer absence. The rest is **open**. The manual says how to have Mosquitto save every message.

**Test.** `test_a_collector_that_returns_after_another_may_have_lost_rows` and `test_a_stand_in_that_began_early_hides_no_loss` in `tests/streams/ways_in_check.py`. For what is open, `known_issue_a_broker_that_has_the_session_is_taken_to_have_all_its_messages` in `crates/xorcast/src/collect/session.rs`.

**Tried,** on paper. A message or second session of the collector's own shows nothing of a time in which it was away. To take every new connection for a loss would need an operator after each restart.
To take any rows through another box for a stand-in's would need one after each restart of collectors that share a source.

**Scripts.** `returning-collector-loses-messages` and `collector-returns-after-overlap`.
