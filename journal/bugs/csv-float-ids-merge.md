# Long IDs that were saved as floats merged

**Found by.** An independent tester (a model).

**How it showed.** pandas wrote `8.7168712e+17` for each of several meters, and a `BIGINT` took them all for one. Parquet from the same frame was
refused.

**Cause.** An exponent was filled up with zeros at any size.

**Fix.** A whole number with an exponent is refused from 2^53 on. A spreadsheet's form, with `E+` and at most six digits, is refused from 12 digits
on.

**Test.** `a_whole_number_that_was_saved_as_a_float_without_its_last_digits_is_no_id` in `crates/table/tests/values.rs`. Without the fix it read
871687120000000000.

**Cost.** A round number that is really meant so must be written out.
