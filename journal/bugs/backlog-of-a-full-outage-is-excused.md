# Windows without a result were excused while they were owed

**Found by.** An independent tester (a model).

**How it showed.** After an outage of all collectors, the first new window cleared a warning that the backlog raised again.

**Cause.** Of a window without a result, only rows that had come were looked for.

**Fix.** Such a window is growing while a box that is back owes it, or has delivered to it.

**Test.** `windows_without_a_result_hold_all_keys_until_the_backlog_of_a_full_outage_is_in` in `crates/xorcast/tests/processes/warnings/mod.rs`.

**Cost.** All keys are held for up to two windows after a full outage.
