# Two ditto marks swallowed the rows between them

**Found by.** An independent tester (a model).

**How it showed.** A register of 60 meters, all text, with `"` for "as above" in two rows, loaded as 3 rows.

**Cause.** The check for rows inside quotes needed a value of a column that is not text, or a column that is not read.

**Fix.** The quotes themselves are evidence: both stand alone in their cells, or the second follows a digit. So are lines between that are mostly
rows. Blank lines are left out.

**Test.** `crates/table/tests/lost_rows.rs`: `ditto_marks_swallow_no_rows`.

**Cost.** A real cell that begins and ends with a line break or a delimiter is refused, if its first and last lines are also whole rows.
