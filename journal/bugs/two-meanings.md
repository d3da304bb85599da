# Three kinds of file were read by the likelier of two meanings

**Found by.** An independent tester (a model), who did not agree that they had no fix.

**How it showed.** `12.000` between commas was 12. `north,1001,` below `meter,kw` had no row name. `04:00-05:00`, or `00:00-06:00` above `06:00-08:00`, had offsets.

**Cause.** Each check ended in a guess: at the delimiter, at which layout read better, at whether the intervals were equally long.

**Fix.** The guesses are gone. A file is read only if it or its table rules the other meaning out: by a number such as `0.5` or `decimal_mark`; by a repeated or
empty first cell, a row that fits only one way, or `trailing_delimiter`; by two times with one offset, or `%z`. An existing table could not declare anything,
so `ALTER TABLE ... SET` now takes those options. The labels are judged over the whole file, or the last block's one row would refuse it.

**Test.** `commas_between_cells_do_not_say_what_a_point_means` and `labels_that_could_be_offsets_...` in `crates/table/tests/values.rs`, and
`rows_that_fit_with_row_names_and_without_...` in `csv_files.rs`. All were read before.

**Cost.** One option for a register whose rows alone end in a delimiter, and for a file of one minute with a western offset, a space and no seconds.
A lone `2027-01-05T04:00-05:00` is still read: ISO 8601 gives it one meaning, and Java writes it so.
