# Open: a box that does not vote gains about 3 kB a window

**Found by.** The soak run.

**How it showed.** A soak of 96 windows on 4 x 10 boxes passed, with a rise of 0.081 MB in the median allocated floor of such boxes, where 0.1 is
allowed. One of 176 windows failed, with 0.149 MB. Both are 2.8 kB a window, or 0.7 kB a result, so it had not levelled off. At 96 windows a day that
would be about 100 MB a year (calculated).

**Cause.** Not found. Three such boxes had copies of about a seventh of the results, which at 0.25 kB each is under a tenth of the rise. The witness's
1,000 job IDs had not filled in either run, and explain little more.

**Fix.** None yet. Heap profiles of such a box, an hour apart, are the next step.

**Test.** `tools/check/run soak` with `--windows 176`, as in [the fault checks](../fault-checks.md). There is no quick test.

**Cost.** None.
