# A write that is refused whole is in no `set_aside_rows`

**Found by.** Reading.

**How it showed.** A bad line counts in a result if it comes beside a good one, and not if it comes alone. InfluxDB's senders drop it either way.

**Cause.** A count reaches the log only with rows.

**Fix.** For MQTT, whose messages are acknowledged, the box keeps the count on its disk until the next good row. For line protocol over HTTP it keeps it in memory. That is **still open** if the box restarts first, or gets no more rows of the source.

**Test.** `tests/streams/ways_in_check.py`: `test_a_bad_row_costs_only_itself_and_is_counted`, `test_a_write_that_is_refused_whole_counts_with_the_next`, and the `known_issue` test below that.

**Cost.** A line that is mended and sent again stays counted, as it does after a 422. One that is sent twice counts twice. The count goes to the window of the next rows.

**Not chosen.** Counting what `/v1/write` refuses whole, whose sender is told to send it all again.
