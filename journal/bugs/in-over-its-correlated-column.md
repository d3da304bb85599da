# `x IN (SELECT k ... WHERE t.k = s.k)` failed if `x` had another type

**Found by.** An independent tester (a model).

**How it showed.** "There is no column __correlated_sq_1.k", in 2 of 1,056 generated queries.

**Cause.** The cast of `k` has the name of `k`, so DataFusion did not carry the column up. Our test for such a clash did not look inside casts.

**Fix.** It does, and such a subquery is planned with a domain.

**Test.** The last case of `tests/sql/subqueries.test`.

**Cost.** None.
