# A passing shortage of memory left a window without a result

**Found by.** An independent tester (a model), by reading. It was not seen on real boxes.

**Cause.** A large step fails only if its box cannot spare the memory just then. The scheduler took that for a fault of the query, and ran the window again only for new input.

**Fix.** Such a window gets three tries, 5 s apart.

**Test.** `a_window_whose_job_lacked_memory_gets_three_tries` in `crates/schedule/src/history/tests.rs`.

**Cost.** A query that never fits fails three times for each window.
