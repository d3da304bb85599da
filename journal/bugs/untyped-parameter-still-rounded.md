# An untyped parameter was still rounded in some places

**Found by.** An independent tester (a model).

**How it showed.** 8.5 was taken as 9 through an outer column, a row, `unnest` or an as-of join, and `max` compared two as text.

**Cause.** The search for parameters that meet a number did not follow those.

**Fix.** It follows them, and aggregates and window functions that pick a value.

**Test.** `test_a_number_without_a_type_is_as_if_written_out`.

**Cost.** Nothing measurable.
