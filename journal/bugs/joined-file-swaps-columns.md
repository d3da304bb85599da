# A second header was one bad row

**Found by.** An independent tester (a model).

**How it showed.** The rows below it were read by the first, so kvar counted as kW. A row of units passed too.

**Cause.** The check relied on a header failing to convert, which had become a bad row.

**Fix.** A bad row that has columns' names, or words for all its values, refuses the file.

**Test.** `crates/table/tests/guesses.rs`: `another_header_or_a_row_of_units_is_no_bad_row`.

**Cost.** None.
