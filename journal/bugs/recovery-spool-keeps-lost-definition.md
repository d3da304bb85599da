# After a forced recovery, a running spool went by what the log had given up

**Found by.** An independent tester (a model).

**How it showed.** A table had been made again with its columns in another order, and the recovery undid that. New readings had kW and volts swapped,
in final results. Also as `recovery-forgets-second-source`: a collector's folder was no source any more.

**Cause.** A spool reads its table and tells of its sources once. The log's guard compared positions, and a recovery sets those back.

**Fix.** A forced recovery moves the position past all earlier ones, and the log refuses a file, receipt or lookup version that was read before it. A
spool starts again when it is so refused, or hears of the recovery.

**Test.** `a_spool_that_runs_through_a_forced_recovery_goes_by_what_the_log_then_has` in `crates/xorcast/tests/processes/founding.rs`, where before
the fix the source never came back, and `a_file_that_was_stored_by_a_history_that_was_given_up_is_not_listed` in
`crates/catalog/tests/state/results.rs`.

**Cost.** Positions have 13 digits after a forced recovery. A source that only the lost history knew was [not owed while its box was down](recovery-forgets-absent-source.md).
