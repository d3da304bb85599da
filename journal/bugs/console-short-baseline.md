# The console compared a short result with another as short

**Found by.** An independent tester (a model).

**How it showed.** With two boxes dead for 25 windows, a load of 420 stood beside an earlier 390. The true load was about 5,400.

**Cause.** The earlier result was looked for only among the 24 slots, and nothing said what it lacked.

**Fix.** Past the slots, the console takes the schedule's newest final result. It also asks for that result's own shares, and marks each value "may be
short" unless its share is 0. That covers a final result for which a box was declared lost.

**Test.** `tests/console/results.test.js`: "a short result is compared with the last final one".

**Cost.** Up to three more requests for each result.
