# `schedule set` was confirmed though it had lost a race

**Found by.** An independent tester (a model).

**How it showed.** Of two at once, with different options, both exited with 0 and one did nothing, in 7 of 20 rounds.

**Cause.** The fix for [stale requests](stale-request-lands-late.md) makes an overtaken change do nothing, and the box reported that as success.

**Fix.** The [log refuses such a change](remove-loses-race-with-set.md), and the command asks again.

**Test.** `crates/node/tests/node/priorities.rs`: `a_setting_that_loses_a_race_with_another_is_not_confirmed`.

**Cost.** Nothing measurable.
