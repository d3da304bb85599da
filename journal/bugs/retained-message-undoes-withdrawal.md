# A restart brought a retained reading back, and kept old topics

**Found by.** An independent tester (a model).

**How it showed.** A withdrawn 1,000 kW returned. A collector with a narrower topic went on storing the wider one.

**Cause.** It subscribed on every connection, and never looked at a message's flag or topic.

**Fix.** It ends former topics and drops their messages, and takes retained ones only for a new topic.

**Test.** `tests/streams/senders_check.py`: `test_a_restart_takes_neither_retained_messages_nor_former_topics`.

**Cost.** None.

**Tried.** Subscribing only if the session is gone. A broker that crashed before it had saved an added topic then never sent that topic again.
