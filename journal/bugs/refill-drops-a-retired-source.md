# A refill dropped a retired source from a whole result

**Found by.** An independent tester (a model).

**How it showed.** An expired window was filled again by one source, whose corrections made up the count of rows.

**Cause.** Only sources that still owe receipts were asked for one.

**Fix.** So is a stopped source whose receipts span that window. Without it, only a backfill replaces the result.

**Test.** `a_refill_lacks_a_retired_source_however_many_rows_another_brings` in `crates/book/tests/state/refills.rs`.

**Cost.** None.
