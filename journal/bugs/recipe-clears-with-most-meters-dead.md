# The shipped chain cleared a feeder with most meters dead

**Found by.** An independent tester (a model).

**How it showed.** Four of five meters and 99% of the load fell silent. They were 6% of the readings.

**Cause.** The recipe added up a mean for each meter, and counted readings.

**Fix.** It counts meters against a list, and allows each silent one its peak.

**Test.** `silent_meters_are_counted_by_the_list_whatever_the_others_send` in `crates/query/tests/recipes.rs`.

**Cost.** The chain needs a list of meters.
