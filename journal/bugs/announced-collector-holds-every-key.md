# An announced collector held every warning

**Found by.** An independent tester (a model).

**How it showed.** After `table start-feeding` for a box that delivered nothing yet, no feeder cleared.

**Cause.** Learnt counts say nothing of a box that was never whole, so every key lost its share.

**Fix.** [The stated rule](../stated-all-clear.md) goes only by `--expected`, which concerns each key by itself.

**Test.** `a_dead_collector_does_not_take_max_missing_from_the_keys_of_others` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** An alert needs `--expected`.
