# 24:00 changed a date, and could not be written in a list

**Found by.** Reading.

**How it showed.** `2027-01-05 24:00` in a `DATE` column was read as 6 January. A list with the time 24:00 failed its job's output.

**Cause.** A date was any timestamp at midnight. Arrow has no text for 24:00.

**Fix.** Only 00:00 passes for a date. Lists and records print that time as columns do.

**Test.** `the_end_of_a_day_is_not_taken_for_the_next_date` in `crates/table/tests/values.rs`, and `the_end_of_the_day_is_written_in_a_list_too` in
`outputs.rs`. Both failed as described without the fix.

**Cost.** Nothing measurable.

**Tried.** 24 other expressions over that time gave what DuckDB gives, wherever it runs them.
