# Two spikes were kept, and the true readings between them dropped

**Found by.** An independent tester (a model).

**How it showed.** Registers that counted 11 kWh gave 52 and 5.

**Cause.** Dips were dropped first, and the values between two spikes look like one.

**Fix.** Spikes go first.

**Test.** `a_blip_or_a_swapped_meter_books_no_energy`.

**Cost.** Nothing measurable.
