# An exact decimal was taken for a float

**Found by.** An independent tester (a model).

**How it showed.** 12345.0000152587890625 was cut to 17 digits.

**Cause.** Any binary fraction of over nine places was shortened.

**Fix.** It stays whole if a decimal of the statement's tables or casts has as many places.

**Test.** `test_a_binary_fraction_that_its_column_holds_stays_whole` in `tests/postgres/clients_check.py`.

**Cost.** None.
