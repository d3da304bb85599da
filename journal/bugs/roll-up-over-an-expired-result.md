# A roll-up over an expired result stays void (open)

**Found by.** An independent tester (a model): `keep-void.py`.

**How it showed.** With a `--keep` shorter than the retention, late rows left a roll-up outdated while `doctor` was silent. A withdrawal left it void, and `doctor` asked for readings that were all there.

**Cause.** An expired result's window never runs again, so neither can a roll-up that reads it.

**Fix.** Only of `doctor`, which names the expired result and the way out: both schedules under new names. No wrong figure is served as final.

**Not done.** Keeping every result below a roll-up for as long as its readings would undo [first-roll-up-suspends-keep](first-roll-up-suspends-keep.md), and refusing such a `--keep` would break schedules of 0.6.0.

**Test.** `a_roll_up_that_an_expired_result_keeps_from_running_again_is_a_trouble` and `known_issue_a_roll_up_over_an_expired_result_stays_void_though_all_readings_are_kept` in `crates/book/tests/state/yardsticks.rs`.
