# A feeder that reports once a window read as whole

**Found by.** An independent tester (a model).

**How it showed.** On an island, a feeder with 30 of its 40 readings had a live share of 0.

**Cause.** One fraction of what is due served all keys.

**Fix.** A key that has more than that fraction, and less than its whole count, has no share. It stays so while its count does.

If the figures are first made once the fraction has caught up, that cannot be seen. So a window's first figures come with a job over each box's first file. A key that has far more than its part there, or nothing, has no share until its count rises.

**Where it ends.** An early key that has no more than one file's part of its readings looks like an even one that fell silent. Its share is then high, but up to the close a little below the truth.

**Test.** `a_key_that_reports_once_does_not_pass_for_an_even_one_if_figures_are_first_made_late` in the process tests. `crates/live/src/shares.rs`: `a_key_that_reports_early_in_its_window_is_not_called_whole_until_it_is`, and "a feeder that reports once" in `tests/console/results.test.js`.

**Cost.** A feeder whose boxes deliver ahead of the others has no share meanwhile. One more small job for each window that is first asked for late.
