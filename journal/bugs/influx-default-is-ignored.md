# InfluxDB's `#default` line was ignored

**Found by.** An independent tester (a model).

**How it showed.** Empty cells that stood for a value were stored as NULL.

**Cause.** Every annotation was skipped.

**Fix.** A default for a column that the table reads refuses the file, but for the usual `_result`.

**Test.** `crates/table/tests/guesses.rs`: `a_default_of_influxdb_is_not_taken_for_null`.

**Cost.** None.
