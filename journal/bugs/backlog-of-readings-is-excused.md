# A backlog of readings was excused

**Found by.** An independent tester (a model).

**How it showed.** With the word for a lookback over readings, a box that was back cleared a warning before it had delivered the overload.

**Cause.** Growing windows were worked out only for results.

**Fix.** The same rule holds for readings. No count tells whose they are, so it holds all keys.

**Test.** `crates/warn/tests/clearing.rs` has the hold. No test of the project's has the backlog itself.

**Cost.** Such an alert clears nothing for two windows after any box comes back.
