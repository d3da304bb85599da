# A schedule that looked ahead was not asked for a lookback

**Found by.** An independent tester (a model).

**How it showed.** A centred moving average, and a join with five minutes later, were final without the later rows.

**Cause.** A start on every table settled every distance, though it bounds only those that reach back.

**Fix.** A `RANGE` frame that reaches ahead needs an end on its rows. So does the later of two rows that meet at a distance, if the earlier starts with the window. A distance of unknown sign is asked about if no table reaches back.

**Test.** `a_start_does_not_bound_the_rows_that_lie_ahead`.

**Cost.** `lead` and `ROWS ... FOLLOWING` name no distance, and see only the rows that the job reads, as the manual says. A difference of two times that reaches both ways passes, if its table also looks back.
