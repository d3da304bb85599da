# A window expired under a box that was away

**Found by.** An independent tester (a model).

**How it showed.** The box's rows were acknowledged when it came back, reached no result and expired. `later_rows` was 0.

**Cause.** Only a window with a job due was held, and none is due while a result waits for a box.

**Fix.** The leader spares each window that a source still owes, and those that a roll-up reads with it, among the newest 1,000 and while the disks
have room. Rows that expire without a result stay in its `later_rows`.

**Test.** `crates/node/tests/node/retention.rs`: `a_window_waits_past_its_retention_for_a_source_that_owes_it`.
`crates/catalog/tests/state/calendar.rs`: `rows_that_expire_without_reaching_a_result_stay_among_its_later_rows`.

**Cost.** With a dead source that nobody gives up, a table of quarter hours keeps ten days of input, on the disks and in the voters' memory.

**Tried.** Holding every window that lacks a receipt. A collector writes none for a window in which it was restarted, so each restart kept a window
for ten days. A source that is up and has gone on for a whole retention is now taken to have nothing more.
