# With `null = '0'`, the time `0000` was NULL

**Found by.** An independent tester (a model).

**How it showed.** Under `time_format = '%H%M'`, each midnight was lost.

**Cause.** A marker is known by its value, and a time that is one number gets its leading zeros back.

**Fix.** In a `TIME` column, a marker of nothing but digits counts only as text.

**Test.** `a_number_that_marks_missing_readings_is_no_time_of_day` in `crates/table/tests/values.rs`. Without the fix midnight was NULL.

**Cost.** Nothing measurable.
