# `* REPLACE (kw * 40 AS kW)` replaced nothing

**Found by.** An independent tester (a model).

**How it showed.** The job gave the unscaled column. `length` of a list counted the letters of its text, `concat` joined the texts of lists, and
`count(DISTINCT *)` was 1.

**Cause.** DataFusion compares the name with its case and passes over one that matches nothing. Some functions of text cast any argument, and `*`
becomes a constant.

**Fix.** The names in the options of a star are lowered, and must be there. `length` and `concat` of lists are those of DuckDB. The other forms are
refused.

**Test.** The case "capitals in the options of a star and in a series", refused before the fix, and `what_would_be_passed_over_or_misread`, whose new
lines were not run without it.

**Cost.** Nothing measurable.
