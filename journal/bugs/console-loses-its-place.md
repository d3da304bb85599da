# The console lost its place, ignored taps and covered its controls

**Found by.** An independent tester (a model).

**How it showed.** The next result reset a list's place and focus. A tap on the chart gave nothing. A withdrawn row counted as usual. A replaced run's chart disagreed with its table. On a phone the warning covered *Find*.

**Cause.** The list is emptied while a result loads, only moves of the pointer were heard, and results with withdrawn rows served as baselines.

**Fix.** The place is restored, a press chooses a point, such results are no baselines, the chart says whose results it has, and on a phone the warning scrolls away.

**Test.** `tests/console/results.test.js`: "the place in a long list", "a withdrawn file's rows are not usual" and "a box that is cut off shows live figures".

**Cost.** None.
