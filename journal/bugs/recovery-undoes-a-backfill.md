# After a forced recovery, results from before a backfill were final again

**Found by** an independent tester (a model).

**How it showed.** Where the backfill's output had lain only on voters, a roll-up went back to its wrong SQL at once, and other windows did after `dismiss`.

**Cause.** A backfill left no caution, and a window keeps the query of the result that the log has.

**Fix.** Boxes keep each backfill's range. In a range that is handed in, a result with a lost successor is void, and its window is backfilled again.

**Test.** `a_backfill_whose_result_was_lost_runs_again_and_the_result_before_it_is_void`. The naive model does not play this.

**Cost.** A small file on each box for each backfill.
