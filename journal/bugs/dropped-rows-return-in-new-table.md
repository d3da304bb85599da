# A dropped table's rows turned up in its successor

**Found by.** An independent tester (a model).

**How it showed.** A final sum was 27,018 kW for 45.

**Cause.** Held rows were listed by the name of their table.

**Fix.** A stream belongs to its table's ID. If that is gone, its pages are set aside.

**Test.** `held_rows_of_a_dropped_table_stay_out_of_its_successor` in `crates/sim/src/streams/stories/definitions.rs`.

**Cost.** Rows that a box answers for while it is cut off, after the table was made again, are set aside too. They leave a gap, so their windows wait.
