# A LEFT JOIN to a list failed as damaged

**Found by.** An independent tester (a model).

**How it showed.** A row with no match failed the job if the small side had a list, a row or an interval.

**Cause.** The lookup gave such a row no bytes, where the decoder expected the encoding of NULL.

**Fix.** The decoder reads no bytes as NULL.

**Test.** `tests/sql/subqueries.test`.

**Cost.** Nothing measurable.
