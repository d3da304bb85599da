# ORDER BY took the first of two columns of one name

**Found by.** An independent tester (a model).

**How it showed.** Other rows than DuckDB's, under a LIMIT.

**Cause.** The second was renamed, and the sort key was not.

**Fix.** The key follows the last alias.

**Test.** The case "a sort by a name that two columns have" in `tests/sql/names.test`.

**Cost.** None.
