# Interval ends went wrong on the day when the clocks change

**Found by.** An independent tester (a model).

**How it showed.** With daily intervals, 28 March had the energy of two days and 29 March none. With fillers declared, a real 0 at 03:00 was dropped.

**Cause.** The length was subtracted in UTC. Any empty or zero row at 03:00 was taken for the filler of a meter that stamps 02:00.

**Fix.** An interval of over an hour that follows the local clock starts by that clock. A 0 at 03:00 is a filler only if its series also has a row
from 02:00 on.

**Test.** `crates/table/tests/local_times.rs`: `a_long_interval_starts_where_the_one_before_ended`,
`a_zero_at_the_end_of_the_skipped_hour_is_a_filler_only_beside_the_same_intervals_reading`.

**Cost.** A few look-ups of the zone for each row, in tables with a zone and intervals of over an hour.
