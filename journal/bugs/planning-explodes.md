# Ordinary long SQL took gigabytes or minutes to plan

**Found by.** An independent tester (a model). Also found as `long-in-list-takes-gigabytes` and `long-sum-blocks-a-box`.

**How it showed.** Thirteen `WITH` steps, 22 nested `coalesce`, a sum of 800 terms, an `IN` list of 10,000 quoted numbers, and a `CUBE` of 25.

**Cause.** A filter was pushed down by copying each step into each use. `coalesce` writes its first argument twice. Each level of a sum typed and
named all below it. Each cast had its own copy of the expression's text.

**Fix.** A filter stays where more than 100 nodes would be copied. A large `coalesce` and a long sum each become one call. The text is shared and cut
short. Grouping sets are counted first.

**Test.** `sql_near_the_limits_runs` and `sql_past_the_limits`.

**Cost.** An overflow in a sum of more than eight terms does not name its column.
