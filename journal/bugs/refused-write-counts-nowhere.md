# Bad lines counted only if a good one came with them

**Found by.** A review of the tests that had been changed.

**How it showed.** A write of line protocol with no good line got a 400, and its sender dropped it. Its window was final with no row set aside, whatever `bad_rows_percent` said.

**Cause.** Such a write [left no trace](../skipped-rows.md), so that it would not make a source.

**Fix.** It counts if the box or the log knows its source, as a message of a collector does. It still makes none.

**Test.** `test_a_write_that_is_refused_whole_counts_once_its_source_exists` in `tests/streams/ways_in_check.py`.

**Cost.** One read of the log for such a write through a box that is new to the source. Bad lines from before a source's first good one still count nowhere.
