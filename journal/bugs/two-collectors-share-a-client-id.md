# Two collectors with one `client_id` took each other's messages

**Found by.** An independent tester (a model).

**How it showed.** With `--broker-keeps-all`, windows were final without the messages that the other collector had acknowledged.

**Cause.** A collector took any session of its ID for its own.

**Fix.** A folder notes the ID with which it has connected. If the broker has a session under a given ID that the folder has not used, the collector stops before it subscribes or acknowledges, so the broker sends all again to the other. It does not try that ID again until an operator takes the session over.
At first a try without an answer excused that, since it may have made the session. A second tester had a forwarder close that try, and 35 of 69 rows were final. So it no longer does.

**Test.** `test_a_session_that_another_collector_made_is_left_to_it` and the next, in `tests/streams/ways_in_check.py`.

**Cost.** A collector with a given ID that has lost its folder, whose first try made a session and got no answer, or that goes back to an earlier ID, needs one rename.

**Weighed.** Adding the folder's random ID to the given one locks a collector out of a broker that admits clients by their IDs. Refusing `--broker-keeps-all` beside a given ID would stop sound collectors at their upgrade. A message of a foreign topic is no proof, since some brokers rewrite topics.

**Where it ends.** MQTT 3 tells a client only whether its session exists. So two folders that both made the session, as when the second began just after the broker had forgotten the first, or that both used it under 0.8.0, each see what a sole collector sees after a break. That stands in the promises.
