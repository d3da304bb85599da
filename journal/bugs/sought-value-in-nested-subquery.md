# `x + 1 IN (subquery)` was refused inside a correlated subquery

**Found by.** `tests/sql/generated_check.py`, at seed 2939.

**How it showed.** `EXISTS (... WHERE b.id = a.id AND b.id + 1 IN (SELECT ... WHERE c.grp = b.grp))` was refused by a build between 0.4.0 and 0.5.0.
0.4.0 answered it.

**Cause.** A sought value that can fail is guarded by the tests before it, which put an outer column into the key of a join.

**Fix.** Only the tests that use no outer column guard it.

**Test.** A case in `tests/sql/subqueries.test`. Like statements were refused by the program before the fix.

**Cost.** Nothing measurable.
