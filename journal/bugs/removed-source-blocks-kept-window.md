# Removing a schedule stranded a window whose earlier SQL read it

**Found by.** An independent tester (a model).

**How it showed.** That window's later results stay provisional, its last final one is served, and `doctor` is content.

**Cause.** `schedule remove` looks only at the present SQL of readers.

**Fix.** A removed schedule is [gone like a dropped table](../staleness.md), so `doctor` names the window until a backfill.

**Test.** `a_window_whose_earlier_sql_reads_a_removed_schedule_is_named_until_a_backfill` in
`crates/schedule/src/history/tests.rs`.

**Cost.** None.
