# A feeder that reports once a window read as whole

**Found by.** An independent tester (a model).

**How it showed.** On an island, a feeder with 30 of its 40 readings had a live share of 0.

**Cause.** One fraction of what is due served all keys.

**Fix.** A key that has more than that fraction, and less than its whole count, has no share. It stays so while its count does.

**Open.** If the figures are first made once the fraction has caught up, its share is too low until the close. A `known_issue_...` test there has it. To tell would take a second job, over part of the files.

**Test.** `crates/live/src/shares.rs`: `a_key_that_reports_early_in_its_window_is_not_called_whole_until_it_is`, and "a feeder that reports once" in `tests/console/results.test.js`.

**Cost.** A feeder whose boxes deliver ahead of the others has no share meanwhile.
