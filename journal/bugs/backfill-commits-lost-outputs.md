# A parallel backfill committed outputs that were gone

**Found by.** An independent tester (a model).

**How it showed.** Boxes were re-imaged one by one while finished batches waited for an earlier one.

**Cause.** No survey sees a volume before it is listed, and nobody asked its keepers.

**Fix.** They are asked just before the commit. A batch that has lost its margin runs again.

**Test.** Only the tester's script.

**Cost.** None.
