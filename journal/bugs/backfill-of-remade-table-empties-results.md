# A backfill replaced whole results from a table that was made again

**Found by.** An independent tester (a model).

**How it showed.** Two loaded rows replaced an hour of results. With a key, copies made up the count of a half-filled window.

**Cause.** With no source that owes receipts, all receipts counted as met. And stored rows were counted, not keys.

**Fix.** The window needs the same files, real receipts or, without a key, as many rows. `--accept-fewer-rows` answers the refusal.

**Test.** `crates/book/tests/state/refills.rs`: `a_short_load_into_a_table_that_was_made_again_replaces_no_result` and `a_backfill_counts_no_copies_of_rows_in_a_keyed_table_that_was_made_again`.

**Cost.** A keyed window that is whole again from other files, without receipts, needs the flag too. The tester's script `backfill-counts-copies-of-rows` wants it to run unasked, and still fails.

**Tried.** Not built: counting distinct keys. Nobody noted how many the dropped table had.
