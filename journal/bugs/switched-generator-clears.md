# A generator that was switched in mid-quarter cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** One of its six readings of -80 kW named the old feeder. That drew 112 of 100 kW with every reading in, and was cleared.

**Cause.** A meter's mean on each feeder counted there for the whole quarter.

**Fix.** Each counts for the time until the meter's first reading on the next feeder. A meter that comes back within the quarter is allowed for at its peak on both.

**Attempts that failed.** Weighing by the number of readings brought a false all-clear, which a tester found: 12 readings in the last sixth, after a switch, cleared a feeder that drew 117 of 100 kW. Timing each reading with `lead` is exact, but took a tenth more processor time.

**Test.** `a_meter_that_is_switched_in_mid_quarter_counts_on_each_feeder_for_its_time_there` and `a_switched_meters_time_on_a_feeder_does_not_depend_on_how_often_it_reports` in `crates/query/tests/recipes.rs`.

**Cost.** A load that is switched late in a quarter may raise its new feeder's warning only in the next.
