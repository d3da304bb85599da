# `x IN ((SELECT ...), y)` was refused

**Found by.** An independent tester (a model).

**How it showed.** "Expected: ), found: ,".

**Cause.** The parser takes two brackets before a SELECT for one subquery.

**Fix.** The item is put in a `coalesce` first.

**Test.** The case "a list that begins with a subquery" in `tests/sql/subqueries.test`.

**Cost.** None.
