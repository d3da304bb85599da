# `= ANY($1::text[])` matched nothing

**Found by.** An independent tester (a model).

**How it showed.** 0 kW for 110.

**Cause.** Arrow casts a text to a list by making it the only item. The guard knew only the form without a cast.

**Fix.** The planner refuses, by type, every cast that would add a level of list. The manual already said that arrays cannot be parameters.

**Test.** `a_cast_of_one_value_to_a_list`.

**Cost.** None.
