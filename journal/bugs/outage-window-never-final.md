# A window for which nothing came could not be given up

**Found by.** An independent tester (a model).

**How it showed.** After `declare-lost` it got no job, so the hourly roll-up stayed provisional.

**Cause.** The scheduler knew only windows with a file or a receipt.

**Fix.** `declare-lost --window` gives the window a record. Without `--window`, the scheduler takes the windows between others that every source is
excused from.

**Test.** `crates/catalog/tests/state/calendar.rs`: `a_window_that_is_declared_lost_gets_a_final_empty_result`.

**Cost.** Nothing measurable.

**Tried.** Taking the windows after the last input too. A forecaster's newest final result would then be an empty one.
