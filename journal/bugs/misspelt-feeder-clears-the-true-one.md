# A misspelt feeder cleared the true one

**Found by.** Reading the recipe.

**How it showed.** A meter of 80 kW wrote `f1` for `F1`. That feeder had all its meters and 40 kW, and was called safe.

**Cause.** The meter counted as heard and switched, and its load went to a feeder without a rating.

**Fix.** Readings that name a feeder which the list lacks do not count for their meter. It is silent on its own feeder, which is allowed its peak.

**Test.** `a_meter_whose_readings_name_a_misspelt_feeder_is_missed_on_its_own` in `crates/query/tests/recipes.rs`.

**Cost.** A true switch to a feeder that is new holds the old one until the list is loaded again. A backfill of 300 tiny windows took 14.5 CPU-seconds for 10.3, with the other new columns, and 17.1 while the listed feeders were a stage of their own.

**Set aside,** on paper. To add the load to the listed feeder would raise its warning too, but with a wrong figure after such a true switch.
