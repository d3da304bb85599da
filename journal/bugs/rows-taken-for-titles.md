# Rows were dropped as titles or as part of a footer

**Found by.** An independent tester (a model).

**How it showed.** A sorted register of 60 meters loaded as 0 rows. Rows with decimal commas above the header were dropped, and so were equal rows
below it.

**Cause.** A line counted as a row only if a column that is not text had a value, and that was judged before the decimal mark was known.

**Fix.** A line that fits the table, under either decimal mark, is a row unless it reads as a title: it has gaps, and one cell that is no ID, or a
first cell of words or with a colon.

**Test.** `crates/table/tests/lost_rows.rs`: `a_row_is_never_taken_for_a_title`, `a_row_is_never_taken_for_part_of_a_footer`.

**Cost.** A title such as `Site,North` above a table of two text columns is refused until `comment` names it.
