# R's row names shifted every column

**Found by.** Reading.

**How it showed.** `write.table` gives row names no heading. With an empty last column, the names were read as the first column, and each value as the
next.

**Cause.** Such rows look like ones that end in a delimiter, which the header may lack.

**Fix.** The file is refused if its rows have one cell more than the header, begin with cells that all differ, and would fit the table without those.
Unless those cells are quoted or plain row numbers, it is still read where that is plainly the better reading: where the other would leave no value
but text, or would make text of a time or a fraction.

**Test.** `row_names_without_a_heading_do_not_shift_the_columns` and `row_names_that_are_words_without_quotes_do_not_shift_the_columns` in
`crates/table/tests/csv_files.rs`. Without the fix both files were read, shifted.

**Cost.** A register whose rows alone end in a delimiter is refused if it fits both ways, as one of nothing but text does. A file with a time column
almost never fits both ways.

**Tried.** No rule can close the rest. `meter,kw` above `north,1001,` is what a logger writes for 1001 kW, and what R writes for a row named `north`
with the meter 1001 and no reading. So [both are refused](two-meanings.md) until the table declares.
