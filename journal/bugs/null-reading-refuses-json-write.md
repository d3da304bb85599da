# A null reading beside an unknown name was a bad row

**Found by.** An independent tester (a model).

**How it showed.** A JSON write of 100 rows was refused.

**Cause.** The guard against misspelt names looked for a value, and not for a name.

**Fix.** A row that names a reading's column passes it.

**Test.** `crates/table/tests/writes.rs`: `a_reading_may_be_null_beside_a_name_that_the_table_lacks`.

**Cost.** None.
