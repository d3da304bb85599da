# A Unix time that a spreadsheet had shortened was taken

**Found by.** An independent tester (a model).

**How it showed.** Readings of nearly three hours were stored under one time, from `1.79914E+12`.

**Cause.** The short form was refused only in columns of whole numbers.

**Fix.** A Unix time in that form is refused too. R's `1.79914e+12` is exact, and is still read, as is a time with more than six digits written.

**Test.** `a_unix_time_that_a_spreadsheet_shortened_is_refused` in `crates/table/tests/values.rs`. Without the fix it was read.

**Cost.** Nothing measurable.
