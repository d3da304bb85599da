# Open: after `stop-feeding`, what the source still owed reads as a share of 0

**Found by.** An independent tester (a model).

**How it showed.** A final result had 100 of 400 rows, and said that nothing was missing. With `declare-lost` the share is null.

**Cause.** `has_given_up` sees only excuses and files that were struck off. A stop sets neither.

**Fix.** None yet. The ledger would have to note which windows the source owed when it was stopped.

**Test.** `crates/catalog/tests/state/receipts.rs`: `known_issue_what_a_stopped_source_still_owed_does_not_count_as_given_up`.

**Cost.** None.
