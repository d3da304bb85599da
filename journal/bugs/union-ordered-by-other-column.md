# A `UNION` ordered by a column that it lacks was said to meet a bug

**Found by.** A comparison of chosen queries with DuckDB.

**How it showed.** `SELECT id FROM samples UNION ALL SELECT 9 ORDER BY x` gave "index out of bounds".

**Cause.** DataFusion adds the key to each side that has it, so the sides differ in width.

**Fix.** It is refused in the user's terms.

**Test.** A line of `what_would_be_passed_over_or_misread`. Its query panicked before the fix.

**Cost.** Nothing measurable.
