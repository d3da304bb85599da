# After a forced recovery, a file could count though no receipt named it again

**Found by.** Reading.

**How it showed.** A file came first through a folder that was then stopped, and the collector's receipt named it. A recovery lost its withdrawal. After `dismiss`
the window was final with it.

**Cause.** Only the source that had listed the file owed its receipt again.

**Fix.** All the box's sources do, since the log does not know which had named it.

**Test.** `crates/catalog/tests/state/receipts.rs`: `after_a_forced_recovery_a_source_owes_the_receipt_that_named_another_folders_file`.

**Cost.** A source that had sent `none` for such a window sends it again.
