# A schedule could go on with windows of another length

**Found by.** An independent tester (a model).

**How it showed.** Its table was made again with windows of an hour. The hour ran beside three old quarters, and a sum of 40 became 70.

**Cause.** Only `--every` was compared with the length of earlier results.

**Fix.** Any other length is refused once a schedule has had a job. The log keeps the length of a removed one.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `a_schedule_that_has_results_cannot_go_on_with_a_table_of_other_windows`. It was written with the
fix, and not run without it.

**Cost.** For a schedule that 0.4.0 removed, only longer windows are noticed.
