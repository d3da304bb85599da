# Titles, totals and bad rows refused a file that 0.6.0 read

**Found by.** An independent tester (a model).

**How it showed.** A block of names and values, a footer with a total for each day, and a bad row such as `,,offline` each refused their file.

**Cause.** The guards against joined files and rows of units were too wide.

**Fix.** Lines of pairs whose names all differ are no rows. Nor are short lines without a time of day, in a file that has such times. A bad row refuses its file only if it has a word for its time, words for all its values, or a unit.

**Test.** `pairs_of_names_and_values_and_a_total_for_each_day_are_no_other_part` and `another_header_or_a_row_of_units_is_no_bad_row` in `crates/table/tests/guesses.rs`.

**Cost.** A row of unusual units counts as one bad row.

**Script.** `titles-and-footers-newly-refused`.
