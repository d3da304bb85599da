# A generator that was switched in mid-quarter cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** One of its six readings of -80 kW named the old feeder. That drew 112 of 100 kW with every reading in, and was cleared.

**Cause.** A meter's mean on each feeder counted there for the whole quarter.

**Fix.** Each counts by its share of the meter's readings.

**Test.** `a_meter_that_is_switched_in_mid_quarter_counts_on_each_feeder_for_its_time_there` in `crates/query/tests/recipes.rs`.

**Cost.** A load that is switched late in a quarter may raise its new feeder's warning only in the next.
