# The energy recipe booked a quarter under the one before

**Found by.** An independent tester (a model).

**How it showed.** A reading in the last half millisecond of a quarter gave 101 kWh there, and no row for the next.

**Cause.** The quarter came from the exact time, and its rest from a rounded one.

**Fix.** The recipe counts microseconds.

**Test.** `a_reading_just_before_a_quarter_ends_holds_in_the_next`.

**Cost.** Nothing measurable.
