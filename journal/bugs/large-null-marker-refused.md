# A large null marker in a Parquet float was refused

**Found by.** An independent tester (a model).

**How it showed.** With `null = '9.9e37'`, that DOUBLE was out of range for an INTEGER column. Release 0.4.0 gave NULL.

**Cause.** The float's exact digits were printed before markers were looked for.

**Fix.** Markers are looked for in its shortest text first.

**Test.** `crates/table/tests/parquet_values.rs`: `a_large_marker_is_known_in_a_float`.

**Cost.** Nothing measurable.
