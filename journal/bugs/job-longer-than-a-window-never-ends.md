# A job that was longer than a window never ended

**Found by.** An independent tester (a model).

**How it showed.** On boxes with one thread, a first-schedule job with one long task was still running after 18 closes. Undisturbed it takes 25 s.

**Cause.** A task may outlast a suspension only on the background's threads. A job that had begun on the first schedule's stayed there, also when newer windows had left it behind.

**Fix.** Such a job goes on as a background job at the end of its next suspension, with the results that it has.

**Test.** `a_job_that_is_longer_than_a_window_ends_behind_its_own_schedule` in `crates/node/tests/node/priorities.rs`.

**Cost.** It maps again, once.
