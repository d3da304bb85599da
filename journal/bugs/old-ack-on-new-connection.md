# An old connection's messages were acknowledged on the new one

**Found by.** An independent tester (a model).

**How it showed.** A broker would take those numbers for its new messages.

**Cause.** The library keeps unread events over a reconnection.

**Fix.** Each connection has a client of its own.

**Test.** `tests/streams/senders_check.py`: `test_no_acknowledgement_outlives_its_connection`.

**Cost.** None.
