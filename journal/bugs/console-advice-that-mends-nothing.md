# The console and `doctor` advised `declare-lost` for files that it does not mend

**Found by.** An independent tester (a model).

**How it showed.** For a late file that no receipt names, the command ended with 0 and changed nothing. Smaller faults: a kept warning quoted old figures as if they stood, its link opened nothing, and an exporting feeder had its rating on the wrong side.

**Cause.** One piece of advice served every debt of a source.

**Fix.** Each kind of debt has its own command. Running them showed that the manual's `dismiss --keep-rows` needs `--file` for an unnamed file.

**Test.** `tests/console/results.test.js` runs each advised command, and waits for the final result.

**Cost.** None.
