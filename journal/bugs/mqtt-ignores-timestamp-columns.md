# `timestamp_columns` did not serve JSON or MQTT

**Found by.** An independent tester (a model).

**How it showed.** Every row was acknowledged, and then refused for having no time.

**Cause.** Named values were matched only to the table's own columns.

**Fix.** Each object may give its time whole, or as a date and a time.

**Test.** `crates/table/tests/writes.rs`: `an_object_may_give_its_date_and_time_apart`.

**Cost.** None.
