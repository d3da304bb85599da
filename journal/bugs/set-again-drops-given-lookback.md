# Setting a schedule again dropped its given lookback

**Found by.** An independent tester (a model).

**How it showed.** 10 kWh for 50.

**Cause.** The log kept only the greater of the given and the needed one.

**Fix.** Cluster version 2 records what was given. Where that is not recorded and matters, `schedule set` asks.

**Test.** `a_schedule_looks_back_as_far_as_its_sql_asks_and_no_longer_than_that`.

**Cost.** None.
