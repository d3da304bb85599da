# Receipts of 10,000 lines stalled the log

**Found by.** An independent tester (a model).

**How it showed.** The eighth was not taken after 150 s. Twelve now take 5 s, with the start of the cluster.

**Cause.** Each line decoded and encoded a 64th of the box's ledger several times.

**Fix.** The lines go in the order of those buckets, and each is decoded once.

**Test.** `crates/catalog/tests/state/receipts.rs`: `an_entry_costs_no_more_for_all_that_came_before_it`.

**Cost.** Nothing measurable.
