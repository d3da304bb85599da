# Dropped readings inflated the forecast

**Found by.** An independent tester (a model).

**How it showed.** With 5% dropped at random, a feeder that never drew over 94.4 kW of 100 had a bound of 104.

**Cause.** A load that was measured right was scaled by its share of readings.

**Fix.** Only meters without any reading are made up for.

**Test.** `a_quarters_load_is_the_sum_of_its_meters_means_and_a_dropped_reading_lowers_no_count` in `crates/query/tests/recipes.rs`.

**Cost.** None.
