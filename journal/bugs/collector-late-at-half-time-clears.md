# A collector that was late at half time cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** The shipped chain had the light first half of a quarter, and called 110 kW of 100 safe. No release had this.

**Cause.** A meter counted as whole with any half of its readings.

**Fix.** A meter that lacks readings must also span the quarter, but for one reading or a tenth of the time. A collector that is late for less than that still passes.

**Test.** `a_meter_that_stops_half_way_through_a_quarter_is_silent` in `crates/query/tests/recipes.rs`.

**Cost.** With one reading in twenty dropped at random, under one meter in a hundred is silent by this, by calculation.
