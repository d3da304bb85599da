# A write that is refused whole is in no `set_aside_rows`

**Found by.** Reading.

**How it showed.** A bad line counts in a result if it comes beside a good one, and not if it comes alone. InfluxDB's senders drop it either way.

**Cause.** A count reaches the log only with rows.

**Fix.** For MQTT, whose messages are acknowledged, the box keeps the count on its disk until the next good row. Over HTTP it is **still open**. The sender gets 400, and nothing is acknowledged.

**Test.** `tests/streams/ways_in_check.py`: `test_a_bad_row_costs_only_itself_and_is_counted`, and `test_known_issue_a_write_that_is_refused_whole_is_not_counted`.

**Cost.** None.

**Tried.** Carrying the count to the source's next write was weighed. A 400 tells the sender to mend the rows and send them again, so whole results would say that they lack rows.
