# A query was provisional only in its first answer

**Found by.** An independent tester (a model).

**How it showed.** `/v1/queries` over a gap between loads said provisional. `/v1/job` then said final, and the output was served as such.

**Cause.** The box that chose the query's windows kept its doubts to itself.

**Fix.** They go into the submission and the pin, and the job's `doubts` gives them. If one turns up when the windows are chosen again, the query is pinned anew.

**Test.** `a_query_with_a_doubt_is_taken_and_its_job_is_provisional` in `crates/book/tests/state/queries.rs`.

**Cost.** Its output needs `provisional=true`.
