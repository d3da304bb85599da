# The repeat of a withdrawal was refused

**Found by.** An independent tester (a model).

**How it showed.** It gave 400, `has no file`. The command repeats itself after 0.2 s, so 5 of 119 withdrawals were reported as refused and had taken
effect (`withdraw-refused-but-done`).

**Cause.** Only files that still counted were looked at.

**Fix.** A `withdraw` or `stop-feeding` that finds nothing succeeds if the audit trail has the same deed.

**Test.** `crates/catalog/tests/state/sources.rs`: `an_operators_word_is_safe_to_repeat`.

**Cost.** Nothing measurable.
