# Through asyncpg, the float 0.13 did not equal a DECIMAL of 0.13

**Found by.** Reading.

**How it showed.** `kwh = $1` found no row, and `BETWEEN` lost those at its bounds.

**Cause.** The client is told `numeric`, and then sends all 55 places of the float's binary fraction.

**Fix.** Such a value, if it has over nine places and is exactly a float, is taken as that float's shortest text.

**Test.** `Asyncpg` in `tests/postgres/clients_check.py`. Without the fix it counted 0 rows.

**Cost.** A `Decimal` of over 17 digits and nine places that is exactly a binary fraction is shortened too.

**Tried.** The first fix compared the value with the float *rounded* to as many places. An independent tester (a model) showed that it changed one in 20 exact
decimals of 17 digits. It now compares with the float's whole expansion, and `Asyncpg` has such a decimal.
