# The median of wide decimals had 16 right digits

**Found by** an independent tester (a model).

**How it showed.** Between two values of 38 digits, the last 22 were noise. DuckDB has the same.

**Cause.** The step between the two values was a float.

**Fix.** From 2^53 on it is worked out in integers.

**Test.** `a_percentile_of_wide_decimals_keeps_every_digit`.

**Cost.** It differs from DuckDB there.
