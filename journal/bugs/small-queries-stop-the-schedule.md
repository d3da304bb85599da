# Small queries took the air from the schedule

**Found by.** An independent tester (a model).

**How it showed.** Beside 32 clients, a job of two seconds missed its deadline of 15 s.

**Cause.** A small query fetches its readings to the box that is asked, and met no admission.

**Fix.** From just before the first schedule's close until its result, a query whose readings take over 5 ms of air becomes a job, and waits like any other.

**Test.** `crates/book/tests/state/yardsticks.rs`: `a_small_query_hears_that_a_result_is_due`.

**Cost.** Such queries are slower around a close.
