# A year of history in one file stalled the log

**Found by.** An independent tester (a model).

**How it showed.** A file of 1 MB was still in the spool after 210 s, and there had been 22 leaders. Also found as `history-file-stalls-log`. It is
now taken within 16 s, under one leader.

**Cause.** Each entry looked up all the file's earlier listings, and unpacked a block of late files for each. Counting its unnamed windows was
quadratic, and so, by reading, were its withdrawal and its expiry.

**Fix.** An entry looks up only its own windows. Each block is unpacked once for all windows, in a withdrawal and an expiry too. The state is the same
as before.

**Test.** `crates/catalog/tests/state/receipts.rs`: `an_entry_costs_no_more_for_all_that_came_before_it`.

**Cost.** Nothing measurable.
