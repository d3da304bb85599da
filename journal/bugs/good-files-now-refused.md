# Two new refusals met ordinary files

**Found by.** An independent tester (a model).

**How it showed.** Unix times in rows that end in a comma passed for R's row names. Channels called `avg` or `mean` passed for totals.

**Cause.** Any number could be a row's name, and any empty cell a gap.

**Fix.** A row number has at most six digits. A mean needs a gap that some other row fills.

**Test.** `crates/table/tests/csv_files.rs`: `unix_times_are_no_row_names`. `crates/table/tests/lost_rows.rs`:
`a_mean_is_a_channel_if_its_only_gap_is_one_that_every_row_has`. Both files were refused without the fix.

**Cost.** Nothing measurable.
