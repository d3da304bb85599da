# A row whose name began with the footer's word was dropped

**Found by.** An independent tester (a model).

**How it showed.** With `footer = 'Total'`, the last reading, of `TotalEnergies`, was skipped without a word.

**Cause.** The check for rows in a footer passed over each line that began as the footer does.

**Fix.** Such a line refuses the file if its name goes on and the row has a time, or if it is a full row whose name goes on in the same word.

**Test.** `a_full_row_of_a_longer_name_begins_no_footer` in `crates/table/tests/lost_rows.rs`. Without the fix the row was dropped.

**Cost.** A footer such as `Total kWh` that has a time must be declared with all its words.
