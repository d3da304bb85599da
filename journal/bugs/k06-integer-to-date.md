# 20270105 became a date in the year 57467

**Found by.** An independent tester (a model).

**How it showed.** `20270105::DATE` gave `+57467-08-31`.

**Cause.** The number counts days, and the cast had no bound.

**Fix.** Outside the years 1 to 9999 the cast fails, and names the remedy. A cast of a number to `TIMESTAMP` is refused, as Unix seconds became a time
in 1970.

**Test.** `arithmetic_that_does_not_fit_names_its_column`.

**Cost.** Nothing measurable.
