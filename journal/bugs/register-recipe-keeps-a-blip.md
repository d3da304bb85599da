# The register recipe kept a spike for ever

**Found by.** An independent tester (a model).

**How it showed.** 55 kWh for 6, with one reading a window.

**Cause.** "Has a reading in the window" counted rows after blips were dropped.

**Fix.** It tests the time of the meter's last reading, which is never dropped.

**Test.** `a_window_of_one_reading_takes_back_the_blip_before_it`.

**Cost.** None.
