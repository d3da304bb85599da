# Two uses of a grouped CTE broke ties differently

**Found by.** An independent tester (a model).

**How it showed.** A meter was put on a feeder that it is not on.

**Cause.** Uses were found by the address of the CTE's plan, and forgetting its keys copied it.

**Fix.** They are found by equal plans.

**Test.** The case "a grouped CTE picks one row by LIMIT for all its uses" in `tests/sql/subqueries.test`.

**Cost.** Two subqueries with the same text now break their ties alike too.
