# A first job that yielded missed the deadline

**Found by.** An independent tester (a model), in the fix for [a final job that yielded](final-job-yields-behind-starved-segments.md). No release had it.

**How it showed.** With a deadline of 40 s, a query of 15 s and `--grace 20`, the first result came at 43 to 45 s. 0.8.0 gave it at 34 s.

**Cause.** The first job yielded if it had run for less than the deadline left. That took the time that it had run for the time that it needs, which is unknown. And if it did not yield, it shared the boxes with the final job to its end.

**Fix.** It yields only in the first half of the deadline. After that it goes on, and the final job runs beside it for at most 5 s, as in 0.8.0.

**Test.** `crates/node/tests/node/new_leader.rs`: `a_first_job_does_not_yield_once_half_of_the_deadline_has_gone`.

**Cost.** A final job that starts in the second half can again wait for the first. A job that needs over half of the deadline, and keeps no work, can still miss it by yielding.
