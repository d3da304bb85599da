# A chained live result had a share of 0 on an island

**Found by.** An independent tester (a model).

**How it showed.** A schedule that read another's results, with `--expected`, gave 0 for a half-dark station and no row for a dark one.

**Cause.** Only schedules that read readings were briefed with what their last committed result had due.

**Fix.** A chained schedule with `--expected` is briefed in the same way.

**Test.** `test_an_island_gives_a_chained_result_its_share_of_the_grids` in `tests/warnings/receivers_check.py`.

**Cost.** One more count of a committed result for each such schedule and window.
