# A nightly reboot held a feeder for ever

**Found by.** An independent tester (a model).

**How it showed.** Its collector lost the end of the same quarter each night, so one of 96 forecasts was NULL, and the feeder was never called safe.

**Cause.** Nothing stood in for a time of day that is never whole.

**Fix.** If at most four of a feeder's 96 have no bound, each takes the worst within half an hour.

**Test.** `a_few_times_of_day_that_are_never_whole_get_the_bounds_of_their_neighbours` in `crates/query/tests/recipes.rs`.

**Cost.** A peak that only ever comes in that quarter is not forecast. It never was, and what is heard of it still raises a warning.
