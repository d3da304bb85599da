# `HAVING f(x)` worked out `f(f(x))` beside `f(x) AS x`

**Found by.** An independent tester (a model).

**How it showed.** Groups were dropped or kept wrongly. 0.4.0 was right, and DuckDB has the same quirk.

**Cause.** The fix that lets `HAVING` name an alias replaced names inside a key too.

**Fix.** A part of `HAVING` that is written as a key is that key.

**Test.** `tests/sql/names.test`: "in HAVING, a key is that key though its alias is its column's name". Without the fix it gave a second row.

**Cost.** Nothing measurable.
