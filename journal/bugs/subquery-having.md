# HAVING was ignored in a correlated subquery

**Found by.** An independent tester (a model).

**How it showed.** Also `ALL` and `ANY` over an aggregate of no rows, and `DISTINCT` in a lateral join.

**Cause.** Our own rewrite took only the subqueries that DataFusion was known not to plan. It planned others wrongly.

**Fix.** The list now names what DataFusion may have: filters and inner joins, and one bare aggregate by a key. All else takes our rewrite, which has
learnt set operations, `DISTINCT ON` and outer columns on both sides of a join. A filter no longer moves below an aggregate that has no key.

**Test.** `tests/sql/subqueries.test`, and `tests/sql/generated_check.py`.

**Cost.** Those subqueries read the outer query a second time.
