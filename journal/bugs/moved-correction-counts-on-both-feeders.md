# A moved correction counted on both feeders

**Found by.** An independent tester (a model).

**How it showed.** The shipped `quarters` had 140 kW where 80 flowed.

**Cause.** It picked a reading by feeder, meter and time.

**Fix.** It picks by meter and time.

**Test.** `a_correction_that_names_another_feeder_counts_only_there_and_leaves_no_meter_silent` in `crates/query/tests/recipes.rs`.

**Cost.** The query changes its key once more, and needs `--lookback 0`.
