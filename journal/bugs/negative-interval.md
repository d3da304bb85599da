# `-INTERVAL '1 hour 30 minutes'` was minus 30 minutes

**Found by.** A comparison of chosen queries with DuckDB.

**How it showed.** `TIMESTAMP '2027-01-05 10:00:00' + -INTERVAL '1 hour 30 minutes'` gave 09:30.

**Cause.** DataFusion puts the sign into the text, where it holds for the first part alone.

**Fix.** The interval is put in brackets, and negated whole.

**Test.** The case "a minus turns round every part of an interval", which gave 09:30 before the fix.

**Cost.** Nothing measurable.
