# A stuck job stayed on one try later than the manual says

**Found by.** Reading.

**How it showed.** The try after a useful one always counted as a gain.

**Cause.** The tasks that a try finished came back as adopted results in the next, and counted again.

**Fix.** The most results that a stage has had includes those that a try has just finished.

**Test.** `crates/job/src/coordinator/suspension.rs`: `tasks_that_an_earlier_try_finished_are_no_gain`. It failed without the fix.

**Cost.** Nothing measurable.
