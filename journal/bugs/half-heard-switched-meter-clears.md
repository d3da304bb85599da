# A switched meter was heard in part, and its new feeder was cleared

**Found by.** An independent tester (a model).

**How it showed.** A meter with a peak of 90 kW was switched to another feeder. Its collector then delivered only the first of a quarter's six readings, which was 2 kW. That feeder drew 115 of 100 kW, and its warning ended.

**Cause.** Since 59f45667, the forecast allowed for a set of switched meters only if the newest quarter lacked it. One reading put a meter in the set, and its peak counted as silent only on the listed feeder.

**Fix.** `guests` ends in `?` if readings of one of them may be late, and the forecast does not take such a set as heard. It is still the same set, so the allowance ends with the next whole quarter.

**Test.** `a_switched_meter_that_is_heard_in_part_is_allowed_for_on_its_new_feeder` in `crates/query/tests/recipes.rs`.

**Cost.** One more window function in `quarter_load.sql`, over a row or two for each meter. It was not timed. While one switched meter is late, the new feeder is allowed the peaks of the whole set, up to what is silent on the listed feeder.

**Left.** A switched meter's short hole in mid-quarter counts in `dropped_kw` of the listed feeder only.
