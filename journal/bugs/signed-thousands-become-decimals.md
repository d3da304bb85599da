# `+123,456` made a decimal mark of the comma

**Found by.** An independent tester (a model).

**How it showed.** `1,234` in the same file was stored as 1.234. Release 0.4.0 refused the file.

**Cause.** A plus or a Unicode minus counted as a fourth digit before the comma.

**Fix.** Only digits are counted.

**Test.** `a_sign_is_no_digit_of_a_group` in `crates/table/tests/values.rs`. Without the fix the file was read.

**Cost.** Nothing measurable.
