# A broker can drop messages and keep the session

**Found by.** Independent testers (models).

**How it showed.** The broker was killed between its saves, or its queue filled while the collector ran on another box. A window was final without messages that left no gap.

**Cause.** MQTT says only whether the session is there.

**Fix.** None: it is **open**. The manual says how to have Mosquitto save every message.

**Test.** `known_issue_a_broker_that_has_the_session_is_taken_to_have_all_its_messages` in `crates/xorcast/src/collect/session.rs`.

**Tried,** on paper. A message or second session of the collector's own shows nothing of a time in which it was away. To take every new connection for a loss would need an operator after each restart.
A collector's return could be told from the log, if that kept which folder last fed the source. Collectors that share a source at the same time must not count.
