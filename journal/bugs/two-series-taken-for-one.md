# Two series with other bounds gave the same rows

**Found by.** An independent tester (a model).

**How it showed.** 62.6 for 156.4.

**Cause.** Plans compare scans by name, and every series had the same.

**Fix.** A series' name has its bounds.

**Test.** The case "series that differ only in their bounds" in `tests/sql/subqueries.test`.

**Cost.** None.
