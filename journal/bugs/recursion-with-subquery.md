# A recursive CTE could not have a subquery as a value

**Found by.** An independent tester (a model).

**How it showed.** The job was accepted, and failed with an error of the planner.

**Cause.** The tables of such a subquery became ports of the recursion, but subqueries are worked out before ports have rows.

**Fix.** They run first, as everywhere else.

**Test.** `tests/sql/joins.test`: "a recursion with a subquery as a value".

**Cost.** Nothing measurable.
