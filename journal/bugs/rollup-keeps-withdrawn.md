# A roll-up went on serving withdrawn rows

**Found by.** An independent tester (a model).

**How it showed.** The source withheld its result, and the roll-up over it still gave 300,897 kW for 1,200 as final. Also found as
`rollup-serves-withdrawn`.

**Cause.** Withdrawals were looked for only in tables of readings.

**Fix.** A job that reads a marked result is marked too, whether it was pinned before the withdrawal or after.

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `no_result_that_holds_a_withdrawn_file_passes_for_final_from_that_moment_on`.

**Cost.** Nothing measurable.
