# `UNION BY NAME` split a column that has no alias

**Found by.** An independent tester (a model).

**How it showed.** The two sides' `sum(x)` became two columns, each half NULL. For `DISTINCT ON (1)`, see `position-in-grouping-sets.md`.

**Cause.** Only the left side's columns were given our names.

**Fix.** Both sides are, and one expression gets one name.

**Test.** The case "a union by name matches columns that have no alias", which gave three columns before the fix.

**Cost.** Nothing measurable.
