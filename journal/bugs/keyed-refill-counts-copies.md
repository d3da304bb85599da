# Half of a keyed window, sent twice, passed for a refill

**Found by.** An independent tester (a model).

**Cause.** Without receipts, an expired window was whole again after `dismiss` once it had as many rows. With a key, copies are harmless and expected, but the log counts them.

**Fix.** With a key it also needs the same files, by the window's digest, or `declare-lost`. Counting distinct keys would take a job.

**Test.** `with_a_key_half_the_rows_sent_twice_do_not_pass_for_a_refill` in `crates/input/tests/rules/expiry.rs`. The window was whole before.
