# The forecast took every quarter of an unlisted feeder for whole

**Found by.** Restoring a check that the recipes' tests had lost.

**How it showed.** A feeder had 0 meters due and half of its readings for 20 hours. The bound of its forecast fell from over 100 kW to 56.

**Cause.** Any count is nine tenths of 0.

**Fix.** Such a quarter is a gap unless it has nine tenths of the feeder's usual readings.

**Test.** The feeder `unjudged` in `crates/query/tests/recipes.rs`.

**Cost.** The forecast reads one more column.
