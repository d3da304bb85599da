# Unread weather below a word cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** A schedule of weather alone fell back on an older issue while the newest was cut off.

**Cause.** What was out of reach was looked at only in schedules that rest on a count.

**Fix.** It holds all keys in any schedule of the chain, and the live copy helps there too.

**Test.** `crates/warn/tests/clearing.rs`.

**Cost.** None.
