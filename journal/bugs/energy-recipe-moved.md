# A switched meter counted on both feeders

**Found by.** An independent tester (a model).

**How it showed.** 25 kWh were booked as 48.3. The recipes for peaks and voltage had the same fault.

**Cause.** They followed a meter only within one feeder.

**Fix.** They follow the meter.

**Test.** `a_meter_that_is_switched_to_another_feeder_leaves_the_old_one`.

**Cost.** A second stage.
