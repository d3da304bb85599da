# A spooled file that was pushed for a new column left it empty

**Found by.** An independent tester (a model).

**How it showed.** `ingest` said that it had been acknowledged before.

**Cause.** A push does not split rows by window, so it could not take the listings' place.

**Fix.** It is refused, and told to go through the spool.

**Test.** `crates/catalog/tests/state/receipts.rs`: `a_file_that_is_read_again_is_neither_late_nor_withdrawn_and_makes_no_other_look_stale`.

**Cost.** Nothing measurable.
