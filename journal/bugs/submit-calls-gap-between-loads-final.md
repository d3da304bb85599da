# `submit` called a gap between loads final

**Found by.** An independent tester (a model).

**How it showed.** In a table with a collector, a job by hand over three hourly exports, of which one never came, had 24 rows of 36 and was not provisional.

**Cause.** Only scheduled jobs and queries looked for gaps. Whoever submits a job vouches for it, but only in a table without collectors.

**Fix.** In such a table the gap is among the pin's doubts, so the job is refused without `--provisional`.

**Test.** `a_job_by_hand_does_not_vouch_for_a_gap_between_loads_beside_a_collector` in `crates/book/tests/state/queries.rs`.

**Cost.** Such a job needs `load --from --to` first.

**Tried.** Weighed, and not built: making the gap a shortfall of the window. A query that joins the table with another would then have been refused, where the manual promises a provisional answer.
