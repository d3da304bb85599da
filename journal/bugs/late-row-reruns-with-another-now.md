# A late row reran a window with another `now()`

**Found by.** An independent tester (a model).

**How it showed.** One late row moved an old window's load to today's feeder.

**Cause.** Each revision had its own time of submission.

**Fix.** A revision takes that of the window's first result with the same SQL and lookup tables.

**Test.** `crates/book/tests/state/yardsticks.rs`: `a_window_keeps_the_now_of_its_first_result_until_its_query_changes`.

**Cost.** It is worked out from the window's jobs. If a forced recovery loses that first result, a later one that uses `now()` cannot be reproduced.
