# A roll-up's old window read a renamed column as NULL

**Found by.** An independent tester (a model).

**How it showed.** The roll-up was removed, the column renamed, and the roll-up set again. After a backfill of its source, a final 30 took the place
of a final 40.

**Cause.** A schedule must keep only the columns of its readers' present SQL, but their windows keep earlier SQL. A column that a result lacks was
always NULL.

**Fix.** A scheduled job fails if it reads a column that no reader holds its source to, and that a result lacks. The first try also
refused results of SQL that the window had read before. Refusing the rename was weighed, but
a roll-up can run again for ever.

**Test.** `a_roll_up_that_keeps_its_query_does_not_read_a_renamed_column_as_null` in `crates/xorcast/tests/processes/schedules.rs`.

**Cost.** Such a window needs a backfill.
