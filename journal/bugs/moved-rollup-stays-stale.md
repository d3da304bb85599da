# A roll-up that was set to read other results no longer corrected its old windows

**Found by.** An independent tester (a model).

**How it showed.** Their source was mended and backfilled, and they stayed final and wrong.

**Cause.** Windows were looked for in the tables of readings, which had expired, and in the results that the schedule reads now.

**Fix.** They are looked for in all the results that it has ever read.

**Test.** `a_roll_up_follows_the_results_that_its_window_keeps_after_the_readings_have_expired` in `crates/schedule/src/history/tests.rs`.

**Cost.** None.
