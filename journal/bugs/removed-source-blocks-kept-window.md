# Open: a schedule that only a window's earlier SQL reads can be removed

**Found by.** An independent tester (a model).

**How it showed.** That window's later results stay provisional, its last final one is served, and `doctor` is content.

**Cause.** `schedule remove` looks only at the present SQL of readers.

**Fix.** None. It was found too late to be tried.

**Test.** `known_issue_a_window_stays_provisional_once_a_schedule_that_only_its_earlier_sql_reads_is_removed` in
`crates/schedule/src/history/tests.rs`.

**Cost.** None.
