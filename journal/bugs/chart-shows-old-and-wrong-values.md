# The console showed outdated and wrong values as current

**Found by.** An independent tester (a model).

**How it showed.** The chart kept old figures beyond 24 windows, did not mark an outdated one, and took a withdrawn one for the peak. *Every row* of live figures had no shares.

**Cause.** The chart knew only the slots of 24 windows, and a history that tells no result's standing. The live rows were those of the table of feeders.

**Fix.** The chart follows the schedule's changes. It marks an outdated value, and leaves out a wrong one. *Every row* shows the live file whole.

**Test.** `tests/console/results.test.js`: "the chart follows an old window" and "every row of live figures".

**Cost.** A page's first chart reads the whole feed: about 35 requests for a year of quarter hours.
