# An unanswered try to connect hid a lost session

**Found by.** An independent tester (a model).

**How it showed.** A broker crashed and lost its sessions. The collector's first try to connect timed out, and the second was told that the session was present. With `--broker-keeps-all`, the window was final without the rows that were published meanwhile.

**Cause.** The first try had reached the broker, and made a new, empty session. Only its answer, which was lost, said so.

**Fix.** The collector syncs a note before each try, and removes it once the answer is on record. With such a note, the next connection counts as a break that may have lost messages, even after a kill.

**Test.** `test_a_session_that_an_unanswered_try_has_made_is_not_the_old_one` in `tests/streams/senders_check.py`, with Mosquitto.

**Cost.** A broker that takes a connection and then does not answer within a minute, or a proxy in front of a dead broker, needs a `declare-lost` though nothing may be lost. The broker sees one empty connection before each real one.

**Tried.** Weighed, and not built: a message to a private topic as proof of the old session, which needs the right to publish. To doubt every failed try would have made each cut in the network a loss, and the library does not say whether a try that timed out had connected. Hence the empty connection.
