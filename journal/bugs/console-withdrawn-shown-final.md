# The console called a result final that held a withdrawn file

**Found by.** An independent tester (a model).

**How it showed.** A file of the newest window was withdrawn, and the rerun failed on a division by zero. The old figures stayed on show as "final",
with "No feeder has fewer readings than usual".

**Cause.** A job had no field for withdrawn rows, and the console named a result by `provisional` alone.

**Fix.** A job with `withdrawn_input` is marked WRONG wherever its state is named, and in the name of its download. The page says how its rerun
stands. A roll-up with `revised_input` is marked OUTDATED.

**Test.** `tests/console/results.test.js`: "a result that holds a withdrawn file is called wrong" and "a roll-up over a result that has been revised
is not called final".

**Cost.** One request for each failed run of the window on show.
