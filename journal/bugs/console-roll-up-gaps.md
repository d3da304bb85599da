# The console's warning on a roll-up had an empty list

**Found by.** An independent tester (a model).

**How it showed.** A roll-up over two failed windows was provisional, and did not say why.

**Cause.** The warning left out `incomplete_results`.

**Fix.** It lists the windows that had no result, and those that had a provisional one.

**Test.** `tests/console/results.test.js`: "a roll-up names the windows that it lacks".

**Cost.** Nothing measurable.
