# Results expired while a roll-up waited for them

**Found by.** An independent tester (a model).

**How it showed.** With `--keep`, a box that was down over a roll-up's close left it short for good.

**Cause.** Results expired by the date alone.

**Fix.** They stay while a roll-up that reads them has no final, current result, and their readings are still kept.

**Test.** `crates/book/tests/state/yardsticks.rs`: `results_outlast_their_time_until_the_roll_up_over_them_is_final`.

**Cost.** All later results wait with them.
