# The alert for a missed slot held for 0.1 s

**Found by.** An independent tester (a model).

**How it showed.** One window had no result. `XorcastSlotMissed` held only from the next close to the next result.

**Cause.** `slot_overdue_seconds` counted from the newest result.

**Fix.** A slot that was missed counts for the whole of the next.

**Test.** `crates/node/tests/node/monitoring.rs`.

**Cost.** Nothing measurable.
