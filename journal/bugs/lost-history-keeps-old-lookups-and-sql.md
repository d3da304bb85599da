# After a recovery or a restore, results were final with an old lookup version or SQL (partly open)

**Found by** going through every command of the log.

**How it showed.** New windows joined the version of the old log, and kept it.

**Cause.** Nothing outside the log knew of a load or a `schedule set`.

**Fix.** Boxes keep the last change of each. A recovery sets the schedule again, or stops it if that does not fit. A lookup table with other contents is in doubt, as is every one after a restore. Results with it are provisional, and run again once it is loaded or confirmed. **A restored schedule still gives final results by the SQL of its backup.**

**Test.** `crates/schedule/src/history/lost_changes_tests.rs`, with `known_issue_a_restored_schedule_gives_final_results_by_the_sql_of_its_backup`.

**Cost.** A load waits for most boxes to note it. After a restore, each lookup table needs a command.

**Tried.** Weighed: doubting every restored schedule. The runbook of 0.6.0 gets a final result straight after `restore`, and programs that follow it must keep working. Doubting only windows after the backup would spare that example, but no real grid, nor `skip-empty-stops-working-after-restore`. The new grid gets the same backup whether or not the SQL changed later, so it must stop in both cases or in neither. `restore` names each schedule. Bringing a lost version itself back would send its whole list of objects to every box, and its packs may have been swept.
