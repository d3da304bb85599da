# A short hole in the middle of a quarter cleared a warning

**Found by.** Reading the recipe, after [the last fix](slightly-late-collector-clears.md).

**How it showed.** One minute of 15 was late, and the mean of the rest was under the rating.

**Cause.** Up to a tenth of a meter's readings passed for dropped, and got no allowance.

**Fix.** `dropped_kw` has the peaks for those too. A feeder is allowed what that has beyond its median in the forecast's lookback. Where nothing is dropped as a rule, that is exact.

**Test.** `a_short_hole_in_the_middle_of_a_quarter_may_be_late_unless_the_feeder_usually_lacks_as_much` in `crates/query/tests/recipes.rs`.

**Cost.** One more column. A quarter that lacks no more than the feeder's median still passes: its rows are just those of an ordinary quarter, so to hold it would hold every other one.

**Set aside,** on paper. The root of the sum of squares needs no history, but a late collector's holes are not independent.
