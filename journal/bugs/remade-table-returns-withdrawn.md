# A withdrawn file counted again after its table was made anew

**Found by.** An independent tester (a model).

**How it showed.** The table was dropped and made again, and the collector sent its outbox. The corrected final result of 10 went back to 10,000.

**Cause.** A new table kept the old one's sources, but not its withdrawals.

**Fix.** It keeps their digests. If a spool takes such a file, its windows [wait for an operator](../equal-files.md). Refusing it could lose rows, since a file
may have been withdrawn only because the old definition misread it.

**Test.** `crates/catalog/tests/state/withdrawn_files.rs`: `a_withdrawn_file_that_comes_to_a_table_that_was_made_again_waits_for_an_operator`.

**Cost.** One more `withdraw` or `dismiss --keep-rows` for each such file. Tables that were dropped before the upgrade have left no such record.
