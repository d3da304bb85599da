# One written line stopped every schedule

**Found by.** An independent tester (a model).

**How it showed.** A line that names a field 250,000 times held the leader's thread for hours. From the inbox it was tried again for ever.

**Cause.** The line was searched once for each field, on the threads that the leader needs, within the write's deadline.

**Fix.** A line is read once, on threads for decoding. A write that takes a minute gets 413, and the deadline begins after the reading.

**Test.** `crates/table/tests/writes.rs`: `a_line_is_read_once_however_many_fields_it_has`.

**Cost.** None.
