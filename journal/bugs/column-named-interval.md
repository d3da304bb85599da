# `interval - 1` was minus one second, for a column of that name

**Found by.** An independent tester (a model).

**How it showed.** All rows fell into one group.

**Cause.** The parser reads `INTERVAL -1`, and a number with no unit counted seconds.

**Fix.** A signed number needs a unit, and the refusal says to put the name in quotes.

**Test.** A line of `what_would_be_passed_over_or_misread`. Such a query gave `-1 day, 23:59:59` before the fix.

**Cost.** Nothing measurable.
