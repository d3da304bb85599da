# A file that came again after its expiry counted as later rows

**Found by.** An independent tester (a model).

**How it showed.** A result had all 10 rows of its window. After an expiry and a repeat its `later_rows` was 10, and after another 20.

**Cause.** Every listing since the pin counted, and each expiry added them up.

**Fix.** A file that comes into an expired window is looked up among [those that have gone](withdrawal-misses-later-window.md). It does not count for
a job that had it, or had counted it.

**Test.** `crates/catalog/tests/state/withdrawals.rs`: `a_file_that_comes_again_after_its_expiry_adds_no_later_rows`, which had 15 for 5.

**Cost.** One scan of the prints for each such file.
