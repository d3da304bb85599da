# A result with a withdrawn file stayed final

**Found by.** An independent tester (a model).

**How it showed.** A file was withdrawn after its replacement, with as many rows, had come. 45 s later the final result still had 89,999,100 kW for
90,000. Also found as `withdrawal-not-at-once`.

**Cause.** The scheduler knew a withdrawal only by a smaller row count, and a result was withheld only once a later one had committed.

**Fix.** The entry that withdraws a file marks every job that pinned it. Such a result is not served as final, is provisional to other readers, and
its window runs again at once. See [the decision](../since-the-pin.md).

**Test.** `crates/catalog/tests/state/roll_ups.rs`: `no_result_that_holds_a_withdrawn_file_passes_for_final_from_that_moment_on`.
`crates/node/tests/node/reruns.rs`: `a_withdrawal_runs_an_old_window_at_once_though_as_many_rows_have_come`.

**Cost.** A withdrawal unpacks the jobs that were pinned since the file came. A result whose window has expired cannot run again, and stays withheld.
