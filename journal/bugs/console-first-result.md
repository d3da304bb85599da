# The console vouched for a result that it had compared with nothing

**Found by.** An independent tester (a model).

**How it showed.** A schedule's first result said "No feeder has fewer readings than usual", and 0% for each.

**Cause.** A final result has shares of 0 even if there is no earlier one, and the console read them as a comparison.

**Fix.** It says that no earlier result was found, and such feeders read "not compared".

**Test.** `tests/console/results.test.js`: "a schedule's first result says that there is nothing to compare with".

**Cost.** Nothing measurable.
