# A stale copy of a backfill or of `table create` could land after its repeat

**Found by.** An independent tester (a model), by reading.

**How it showed.** It was not shown on processes. Old windows would have run again with a later lookup table, or a dropped table come back empty.

**Cause.** Those two requests had no guard against [landing late](stale-request-lands-late.md).

**Fix.** They have it. Making a table that exists is never overtaken, since collectors do that at the same time.

**Test.** `a_stale_copy_of_a_request_undoes_nothing_that_followed_its_repeat` in `crates/catalog/tests/state/overtaken.rs`.

**Cost.** One more read for each. Of two backfills of a schedule at once, one is asked again.
