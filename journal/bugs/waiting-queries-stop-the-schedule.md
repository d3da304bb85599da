# Waiting queries kept a schedule's jobs out

**Found by.** An independent tester (a model).

**How it showed.** With 10,000 waiting, a complete window had no result in 60 s.

**Cause.** Both shared one limit.

**Fix.** Scheduled jobs, which their schedules bound, are not subject to it.

**Test.** `crates/catalog/tests/state/queries.rs`: `no_number_or_size_of_waiting_queries_keeps_a_scheduled_job_out`.

**Cost.** Nothing measurable.
