# The console misdescribed a job that built on earlier rounds

**Found by.** An independent tester (a model).

**How it showed.** In 33 of 33 such jobs there was no figure for coding. A reduce of 1.7 s was labelled "shuffle". "Work reused" was 0%, though 1.3 of
1.45 MB had been shuffled before the close.

**Cause.** The page knew only jobs that start from nothing. Owners gather and reduce new rows in one step, which the job reports as its shuffle. The
rounds' traffic is in no job's report.

**Fix.** That phase is labelled "shuffle and reduce". Reuse is given for the shuffle and for the reduce. A run without waves says why it has no
figure. What coding saved in the rounds is still not shown.

**Test.** `tests/console/results.test.js`: "the job of a window that was fed while it was open". It gives a real job the figures that the tester saw,
since how much is done before a real close depends on the machine.

**Cost.** Nothing measurable.
