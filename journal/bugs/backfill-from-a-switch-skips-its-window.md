# A backfill left out the window in which it started

**Found by.** An independent tester (a model).

**How it showed.** Load stayed on the wrong feeder.

**Cause.** It took windows that start at or after `--from`.

**Fix.** `--from` is rounded down.

**Test.** `test_a_backfill_takes_the_window_in_which_it_starts` in `tests/results/history_check.py`.

**Cost.** None.
