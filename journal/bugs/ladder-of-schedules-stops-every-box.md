# A ladder of schedules stopped every box

**Found by.** An independent tester (a model).

**How it showed.** With 32 schedules that each read the four before, one accepted `schedule set` hung every leader in turn.

**Cause.** Chains were walked path by path: for the obstacle to live results, for columns, for a live result and what is behind it, for unsettling readers, for a job's own rows, and in three searches for the readings behind a schedule.

**Fix.** Each walk remembers what it has met. The one that unsettles readers is a rule of the log, so it gives exactly what it gave: a part is skipped only if it was walked with the same windows and the same kind of review. That does not hold among schedules that have changed places and so have each read the other. Those are still walked by path.

**Test.** `crates/book/tests/state/long_chains.rs`: `a_ladder_of_schedules_is_walked_by_its_rungs_and_not_by_its_paths`. `crates/xorcast/tests/processes/schedules.rs`: `a_ladder_of_schedules_can_be_set_and_has_live_results`.

**Cost.** None seen.
