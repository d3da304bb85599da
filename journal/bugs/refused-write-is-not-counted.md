# A write that is refused whole is in no `set_aside_rows`

**Found by.** Reading.

**How it showed.** A bad line counts in a result if it comes beside a good one, and not if it comes alone. InfluxDB's senders drop it either way.

**Cause.** A count reaches the log only with rows.

**Fix.** For MQTT, whose messages are acknowledged, the box keeps the count on its disk until the next good row. For line protocol over HTTP it does too, with one count for each table. At first those were in memory and by source, so a restart lost them, and so did the 1,025th source. It is **still open** if the box gets no more rows of the table.

**Test.** `tests/streams/ways_in_check.py`: `test_a_bad_row_costs_only_itself_and_is_counted`, `test_a_write_that_is_refused_whole_counts_with_the_next`, `test_that_count_outlasts_a_restart_and_any_number_of_sources`, and the `known_issue` test below that.

**Cost.** A line that is mended and sent again stays counted, as it does after a 422. One that is sent twice counts twice. The count goes to the window of the next rows, and counts twice if the box dies just as it answers for those.

**Not chosen.** Counting what `/v1/write` refuses whole, whose sender is told to send it all again. Listing a count without rows: its source would then owe every window, after a write of which nothing was stored.
