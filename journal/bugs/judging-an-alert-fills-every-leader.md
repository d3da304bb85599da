# Judging an alert filled each leader in turn

**Found by.** An independent tester (a model).

**How it showed.** A forecast that joined 200 results with a calendar took the leader from 80 to 240 MiB.

**Cause.** The analysis tried the join's test on every pair of times, outside the budget.

**Fix.** The analysis is deleted. The leaders stay at 80 MiB.

**Test.** None of its own, since no plan is read.

**Cost.** None.
