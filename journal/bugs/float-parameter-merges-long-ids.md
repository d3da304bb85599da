# A float parameter made three long IDs one

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** pandas holds 18-digit IDs with a gap as floats. `to_sql` stored three as one ID that none had, though `load` refuses that frame.

**Cause.** The reader knows a float that has lost digits by its exponent, and a binary parameter was spelled without one.

**Fix.** The parameter's type decides, as a column's does in Parquet. From 2^53 on (2^24 in 32 bits), only a column with fractions takes it.
Spelling it with an exponent would have missed 32-bit floats and `VARCHAR` columns.

**Test.** `tests/postgres/tools_check.py`: `test_a_float_that_has_lost_digits_is_no_id`.

**Cost.** Only a statement with such a float is cut into tokens once more.
