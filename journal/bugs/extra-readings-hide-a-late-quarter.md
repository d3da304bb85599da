# Extra readings hid a late collector

**Found by.** An independent tester (a model).

**How it showed.** A meter sent all six readings that were due in the first sixth of a quarter, and the rest were late. Its feeder drew 107 of 100 kW, and was cleared.

**Cause.** `quarter_load.sql` took a meter with enough readings for whole, whatever time they spanned.

**Fix.** The span counts for every meter. Only less than half a reading's time at the ends is put down to jitter.

**Test.** `readings_beyond_those_due_do_not_make_up_for_time_that_lacks` in `crates/query/tests/recipes.rs`. Another test there had a meter with three readings in three seconds for whole, and now spreads them.

**Cost.** A meter that reports at irregular times is allowed its peak for the ends of a quarter, or counts as silent.
