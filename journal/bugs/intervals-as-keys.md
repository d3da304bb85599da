# Equal intervals did not meet

**Found by.** An independent tester (a model).

**How it showed.** 24 hours equalled 1 day, but groups, `IN`, set operations and `PARTITION BY` kept the two apart, and percentiles put any number of
hours below a day.

**Cause.** Only operators, sorts and extremes went by length.

**Fix.** The pass that gives rows their keys does so for intervals, also inside rows and lists. A group is shown by one of its own intervals.

**Test.** `tests/sql/comparisons.test`.

**Cost.** Nothing measurable.
