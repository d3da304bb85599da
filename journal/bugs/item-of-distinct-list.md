# `(array_agg(DISTINCT x))[2]` dropped the `DISTINCT`

**Found by.** An independent tester (a model).

**How it showed.** The second-highest load was the highest, if two rows shared it.

**Cause.** DataFusion turns an item of `array_agg` into another aggregate, which knows neither `DISTINCT` nor `IGNORE NULLS`.

**Fix.** An item of any list is taken from the finished list.

**Test.** The case "an item of an aggregate's list". Before the fix it was refused for its two orders.

**Cost.** The whole list is made, even for its first item. `first` does without.
