# The roll-up recipes misled after an outage

**Found by.** An independent tester (a model).

**How it showed.** An hour that lacked a quarter had `is_provisional` false. After an empty hour, the weekly recipe gave the hour before again.

**Cause.** Both saw only the rows that were there.

**Fix.** An hour is provisional unless all four quarters have rows. An empty hour gives one row of NULLs, which the weekly recipe takes for the newest
hour.

**Test.** `an_hour_that_lacks_a_quarter_is_provisional_and_an_empty_one_is_not_the_hour_before`.

**Cost.** A quarter in which no feeder has rows marks its hour for good.
