# After `stop-feeding`, what the source still owed read as a share of 0

**Found by.** An independent tester (a model).

**How it showed.** A final result had 100 of 400 rows, and said that nothing was missing. With `declare-lost` the share is null.

**Cause.** `has_given_up` saw only excuses and files that were struck off. A stop set neither.

**Fix.** A stopped source keeps the time of its stop. A window that had begun by then and lacks its receipt is given up, and so is one that lacks a
file. Earlier stops get their time from the audit trail.

**Test.** `crates/catalog/tests/state/stopped.rs`. No box was given up before.

**Cost.** Nothing measurable.

**Tried.** Excusing those windows as `declare-lost` does. A source that feeds again would then no longer owe them.
