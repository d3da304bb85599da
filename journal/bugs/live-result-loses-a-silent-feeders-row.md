# A live result lost a silent feeder's row

**Found by.** An independent tester (a model).

**How it showed.** `live.NAME`, and live results that read it, lacked each row that was NULL but for its key.

**Cause.** The rows that are added for absent keys were told from the query's own by their looks.

**Fix.** The figures say how many rows are the query's own.

**Test.** `a_row_with_nothing_but_its_key_reaches_the_schedules_that_read_it` in `crates/xorcast/tests/processes/live_figures.rs`.

**Cost.** None.
