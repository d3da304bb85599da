# A conflict in forecasts stayed after a higher version had settled it

**Found by.** An independent tester (a model).

**How it showed.** The result stayed provisional, and `doctor` went on asking for the version that had come.

**Cause.** A later forecast outdates nothing, and only an `ALTER` ran a job with conflicts again.

**Fix.** Such a job also runs again when its forecasts have changed.

**Test.** `a_conflict_in_its_forecasts_ends_with_a_later_forecast` in `crates/schedule/src/history/conflicts_tests.rs`.

**Cost.** While the conflict lasts, each new forecast runs its windows again.
