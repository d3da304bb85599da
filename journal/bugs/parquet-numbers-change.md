# Parquet numbers changed on their way in

**Found by.** An independent tester (a model).

**How it showed.** IDs of 18 digits that were stored as doubles merged in a `BIGINT`. The 32-bit 1234567.125 became 1234567.100. Integers were rounded
into floats, and a null marker changed other values.

**Cause.** A float went through its shortest text, which pads a long number with zeros, and nothing compared the result with the value.

**Fix.** A long or whole float that fits its column exactly is kept exactly. One that has lost digits is refused as an integer. A whole number that a
float cannot hold is refused. A 32-bit float is widened before markers are looked for. An interval, whose months the library drops, is refused.

**Test.** `crates/table/tests/parquet_values.rs`: the first three tests, and `an_interval_does_not_lose_its_months`.

**Cost.** Columns whose type differs from the table's are printed twice.
