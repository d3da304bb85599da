# Intervals stamped in UTC were stretched by the table's zone

**Found by.** An independent tester (a model).

**How it showed.** In London, the UTC day that ends on 26 October began at 23:00 on the 24th. In Paris a local interval of 3 hours that ends at 03:00
in spring began an hour early.

**Cause.** An end that happened to lie on the local grid was taken to follow the local clock. An end at the very change was always read by the old
clock.

**Fix.** For an end with an offset, the file's interval before it decides. Failing that, an end on UTC's grid keeps its length. At the change, the
clock on whose grid the end lies is used.

**Test.** `crates/table/tests/local_times.rs`: `long_intervals_follow_the_clock_that_stamped_them`.

**Cost.** Nothing measurable.
