# A `TIME` of 24:00 failed every PostgreSQL query that gave it

**Found by.** An independent tester (a model).

**How it showed.** The answer ended with "has a value out of range".

**Cause.** Times went through a library's type, which has no 24:00.

**Fix.** They are written from their microseconds, in answers and in binary parameters.

**Test.** `test_the_end_of_the_day_is_a_time`. Before the fix a parameter of 24:00 did not come back.

**Cost.** Nothing measurable.
