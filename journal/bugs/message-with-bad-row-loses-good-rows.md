# One bad row cost its MQTT message the good ones

**Found by.** An independent tester (a model).

**How it showed.** A `NaN`, or a first line of another measurement, dropped 100 good rows. `set_aside_rows` was 0.

**Cause.** The collector judged a message whole, by its first line. A write without a good row lost its count.

**Fix.** `table::message_rows` cuts a message row by row. The inbox keeps the count on disk until the next good row carries it.

**Test.** `tests/streams/senders_check.py`: `test_a_bad_row_costs_only_itself_and_is_counted`, and `crates/table/tests/routes.rs`.

**Cost.** None.
