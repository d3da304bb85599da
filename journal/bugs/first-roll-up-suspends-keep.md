# A roll-up's first window suspended `--keep`

**Found by.** An independent tester (a model).

**How it showed.** No result expired below a roll-up in whose first window the schedule had begun.

**Cause.** The fix for [keep-expires-what-a-roll-up-awaits](keep-expires-what-a-roll-up-awaits.md) took every provisional roll-up for one that will run again.

**Fix.** One that lacks only the time before its schedules holds nothing, unless it is outdated.

**Test.** `a_roll_up_that_lacks_only_the_time_before_its_schedule_holds_no_result` in `crates/book/tests/state/yardsticks.rs`.

**Cost.** None is known.
