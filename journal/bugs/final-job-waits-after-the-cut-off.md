# A final job waited after the cut-off

**Found by.** An independent tester (a model).

**How it showed.** It began 8 to 9 s after its window was whole, though nothing was slow.

**Cause.** No job was submitted beside a running one once the window was late.

**Fix.** The cut-off counts only if some input is slow.

**Test.** `crates/node/tests/node/new_leader.rs`: `after_the_cut_off_a_final_job_starts_at_once_and_a_long_first_job_goes_on`.

**Cost.** None seen.
