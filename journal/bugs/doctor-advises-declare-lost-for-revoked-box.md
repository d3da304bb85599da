# `doctor` advised `declare-lost` for a box that was revoked

**Found by.** An independent tester (a model).

**How it showed.** Later windows waited for that box. `declare-lost` gave up only the past ones, so the next window waited again.

**Cause.** Only boxes of the grid could count as away.

**Fix.** Any box that is not up in the grid does, so `doctor` advises `stop-feeding`.

**Test.** `crates/xorcast/tests/processes/deployment/revoked_feeders.rs`.

**Cost.** None.

**Not done.** The windows still wait for that word. A box that never answered may have had a collector, and `revoke` must work without the log, so it gives nothing up itself.
