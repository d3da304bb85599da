# A collector that was a little late cleared a warning

**Found by.** An independent tester (a model).

**How it showed.** A meter's last minute of 15 was late. The first result had the mean of the rest and all its meters, so it cleared the warning, and its revision raised it again.

**Cause.** The recipe counts meters, and took one that lacked under a tenth at the ends, or up to half in the middle, for whole.

**Fix.** Such a meter is allowed its peak for the time that it lacks at the ends, or beyond a tenth of its readings.

**Test.** `a_meter_may_have_drawn_its_peak_while_its_readings_are_late` in `crates/query/tests/recipes.rs`.

**Cost.** Dropped readings at the ends add to the allowance too. With 3% dropped, that is about 0.4% of the peaks for a reading a minute. A hole of under a tenth in the middle still gets none. With the columns for switched meters, a reference run of 300,000 readings took 0.9 CPU-seconds for 0.7.

**Set aside,** on paper. An allowance for every missing reading is 3% of all peaks, which may be a quarter of a feeder's load. To find a hole in the middle takes a `lag` or a `DISTINCT` over all readings.
