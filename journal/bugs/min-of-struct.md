# The least row depended on the order of the rows

**Found by.** An independent tester (a model). Also found as `row-extreme-order`.

**How it showed.** `min((kw, meter))` with some `kw` NULL gave other bytes on a cluster than in the reference run. Comparisons put a NULL inside a row
first, and descending sorts put it last.

**Cause.** DataFusion's `min` and `max` pass over a field that is NULL on either side, which is no total order. Its comparisons, sorts and `greatest`
each have another rule.

**Fix.** One pass, `sql/comparisons.rs`, gives every comparison, sort, key and extreme a plain key in place of a row or list: its bytes in Arrow's row
format, with NULLs last. List functions that would compare otherwise are refused.

**Test.** `tests/sql/comparisons.test`, and `tests/sql/generated_check.py`.

**Cost.** One encoding of each row or list that is compared.
