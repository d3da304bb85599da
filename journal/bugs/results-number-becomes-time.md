# An earlier result's number was read as a time

**Found by.** An independent tester (a model).

**How it showed.** A column changed from an integer to a `TIME`, and the old 13 read as `00:00:00.000013`.

**Cause.** Arrow's cast takes a bare number for microseconds.

**Fix.** A time, a date or a truth value must have been written as one.

**Test.** `a_number_is_not_read_back_as_a_time_a_date_or_a_truth_value` in `crates/table/tests/outputs.rs`.

**Cost.** Nothing measurable.
