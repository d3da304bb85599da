# One message filled the collector's memory at every start

**Found by.** An independent tester (a model).

**How it showed.** A header of 100 kB above 45,000 short lines became 4.5 GB of JSON.

**Cause.** Every row got the header's names, with no limit.

**Fix.** That size is worked out first. Over 64 MiB, the message is set aside whole, and its windows wait. The queue of messages is bounded in bytes.

**Test.** `tests/streams/senders_check.py`: `test_a_message_over_the_limit_stops_no_other`.

**Cost.** None.
