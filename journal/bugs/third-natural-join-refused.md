# A third `NATURAL JOIN` by one column is refused (open)

**Found by.** Reading.

**How it showed.** `a NATURAL JOIN b NATURAL JOIN c NATURAL JOIN d` is refused with "several tables have the column". With `USING` it works.

**Cause.** DataFusion matches a merged column with one join at a time.

**Fix.** None.

**Test.** `known_issue_a_third_natural_join_is_refused`.

**Cost.** Nothing measurable.

**Tried.** `USING` is rewritten to `ON` in the text, but the text does not say which columns a `NATURAL JOIN` shares.
