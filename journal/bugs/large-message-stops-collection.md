# A message over 1 MiB stopped the collection

**Found by.** An independent tester (a model).

**How it showed.** It broke each connection before it could be acknowledged.

**Cause.** MQTT 3 cannot refuse a message, and the client limited packets.

**Fix.** The client takes any packet. Messages under 8 MiB are read. A larger one, or such a file in the inbox, goes to `refused/` and holds its windows back.

**Test.** `tests/streams/senders_check.py`: `test_a_message_over_the_limit_stops_no_other`.

**Cost.** The library holds a whole packet in memory, which the protocol limits to 256 MiB.
