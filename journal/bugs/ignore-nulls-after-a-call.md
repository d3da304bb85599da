# The parser gave `IGNORE NULLS` to the wrong call, and misread `||` and `NOTNULL`

**Found by.** An independent tester (a model), and a comparison with DuckDB.

**How it showed.** `last_value(hour(t) IGNORE NULLS) OVER w` did not skip NULLs, and with `nullif` it was refused. `'1' || 4 / 2` was 7, and `SELECT
words NOTNULL` gave the words.

**Cause.** The parser's generic dialect takes `f(x) IGNORE NULLS` too, binds `||` as tightly as `*`, and takes an unknown word for an alias.

**Fix.** `misparsed.rs` mends the tokens and the tree.

**Test.** The cases "a gap is filled from a call that gives NULL", "text is joined after sums and products" and "NOTNULL is a test, and no alias".
Each was refused before the fix.

**Cost.** Nothing measurable.
