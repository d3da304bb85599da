# An `alter` was not checked against a roll-up's earlier SQL once the readings had expired

**Found by.** An independent tester (a model).

**How it showed.** After a backfill below it, an empty final result took the place of a good one.

**Cause.** Kept SQL is looked for only in windows that have readings, but a roll-up over results can run again for ever.

**Fix.** Every result that can run again is searched, and SQL that an `alter` did not check [no longer runs](../staleness.md).

**Test.** `an_alter_is_checked_against_the_earlier_sql_of_a_roll_up_whose_readings_have_expired` in
`crates/schedule/src/history/tests.rs`.

**Cost.** None.
