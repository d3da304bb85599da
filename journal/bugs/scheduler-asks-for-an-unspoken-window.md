# The scheduler asked again and again for an empty window

**Found by.** The naive model.

**How it showed.** Seed 75025325 never came to rest. A box had been stopped, had denied a folder, and was silent.

**Cause.** The scheduler asked if the window lacked nothing. The log also wants somebody to have spoken for an empty one.

**Fix.** The scheduler asks the same.

**Test.** `the_scheduler_asks_for_no_empty_window_that_the_log_refuses` in `crates/naive/tests/histories.rs`.

**Cost.** None.
