# `OVER (ORDER BY NULL)` failed on some clusters

**Found by.** Chosen queries, run on simulated clusters.

**How it showed.** It failed with "Sort not supported for data type NULL", though the reference run answered.

**Cause.** Arrow cannot sort by one column of that type, which some plans ask of it.

**Fix.** Such a key is cast to `BOOLEAN`.

**Test.** The case "windows that are ordered by NULL", which failed so before the fix.

**Cost.** Nothing measurable.
