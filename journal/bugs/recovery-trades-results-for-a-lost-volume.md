# A forced recovery traded readable results for a lost volume

**Found by.** An independent tester (a model).

**How it showed.** None of eight results could be fetched. In `recovery-sweeps-a-recoded-volume`, it kept a swept object in place of a readable one.

**Cause.** It chose between two places without reading either.

**Fix.** It reads them.

**Test.** Only the testers' scripts.

**Cost.** Those reads, where the log and a box disagree.
