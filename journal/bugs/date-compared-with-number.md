# `ts::DATE = 2027-01-07`, without quotes, matched no row

**Found by.** An independent tester (a model).

**How it showed.** The job gave no rows, where DuckDB refuses it. An interval less a time of day gave -428 days.

**Cause.** DataFusion takes an integer beside a date for days from 1970, and reads a time of day in the wrong unit there.

**Fix.** Both are refused.

**Test.** Three lines of `what_would_be_passed_over_or_misread`. Before the fix, `60 > ts::DATE` and such a difference were answered.

**Cost.** Nothing measurable.
