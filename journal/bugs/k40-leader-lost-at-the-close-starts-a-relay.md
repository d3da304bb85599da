# Each new leader resigned on one sounding

**Found by.** An independent tester (a model).

**How it showed.** After a leader died at a close, its successors resigned in turn, and each began the jobs anew.

**Cause.** One slow route of a single sounding could put the blame on the leader's own segment.

**Fix.** A route must be slow in two of three soundings. See [poor segments](../poor-segments.md). The grid of 2,000 boxes was not run again.

**Test.** The soundings have since [gone](../cut-off.md). `crates/schedule/src/cutoff/poor/tests.rs`: `a_busy_segment_is_poor_only_at_the_cut_off_and_only_if_most_are_not`.

**Cost.** A leader behind a lossy uplink may stay a second longer.
