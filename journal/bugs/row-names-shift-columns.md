# R's row names shifted every column

**Found by.** Reading.

**How it showed.** `write.table` gives row names no heading. With an empty last column, the names were read as the first column, and each value as the
next.

**Cause.** Such rows look like ones that end in a delimiter, which the header may lack.

**Fix.** The file is refused if its rows have one cell more than the header, begin with quoted names or plain numbers that all differ, and would fit
the table without those.

**Test.** `row_names_without_a_heading_do_not_shift_the_columns` in `crates/table/tests/csv_files.rs`. Without the fix the meters were 1 and 2.

**Cost.** A register with numeric IDs whose rows alone end in a delimiter is refused, if it fits both ways. Row names that are words without quotes
look like IDs, and still pass.
