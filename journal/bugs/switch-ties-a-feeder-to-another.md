# A switch tied a feeder to another's shortage

**Found by.** An independent tester (a model).

**How it showed.** A meter of 2 kW moved, and was heard in every window. Its new feeder was allowed the old one's dead meter of 90 kW for four weeks, even after a new list.

**Cause.** `switched_kw` was the old feeder's least `silent_kw`, whichever meters made that up.

**Fix.** `quarters` gives a digest of the switched meters that it hears, and their peaks. The allowance is at most the peaks of the sets that are no longer heard, and ends when a list adds to the feeder.

**Test.** `a_switch_ties_no_feeder_to_the_other_silent_meters_of_the_old_one` and `a_switched_meter_that_is_silent_is_missed_though_another_like_it_has_come` in `crates/query/tests/recipes.rs`.

**Cost.** Two more columns, which are empty without a switch. A new list that adds some other meter, and still lacks the switch, ends the allowance too.

**Set aside,** on paper. A fall in the sum of peaks needs no digest, but misses a silent meter once another like it has come.
