# A row for a new table went with the old one

**Found by.** An independent tester (a model).

**How it showed.** A box was paused while its table was dropped and made again. A row that got a 202 afterwards was lost.

**Cause.** It was read by the cached table, and discarded when the news came.

**Fix.** `drop` returns only once no box goes by the old table. See [news that a box has missed](../missed-news.md).

**Test.** `a_row_for_a_new_table_does_not_go_with_the_old_one` in `crates/sim/src/streams/stories/definitions.rs`. The simulator does not hit the race, so that test passed before too. The next one in this family, `held_rows_of_a_dropped_table...`, did not.

**Cost.** None.
