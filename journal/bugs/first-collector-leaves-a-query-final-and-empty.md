# A query was final and empty while a new collector held its rows

**Found by.** The MQTT case of `tests/streams/senders_check.py`, in 13 runs of 14. With 0.8.0 it was 2 of 14, and why is not known.

**How it showed.** The collector had said `collecting`, and had acknowledged messages. A query of the table then gave a final count of 0.

**Cause.** The box looks for new folders once a second, and told the log of a source only with its first rows. Until then the table had no source, and whoever asks vouches for such a table.

**Fix.** The box makes the source owe its windows before it removes the mark with which a collector begins. The collector says `collecting` only when that mark is gone, or warns after 10 s.

**Test.** `test_no_window_is_final_and_empty_once_a_collector_has_begun` in that file. The case that found it no longer waits for the first delivery.

**Cost.** A collector that is connected and gets no message holds its table's windows back. If its box is down, the grid cannot know of it, unless it was announced.
