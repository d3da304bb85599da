# Each new leader resigned on one sounding

**Found by.** An independent tester (a model).

**How it showed.** After a leader died at a close, its successors resigned in turn, and each began the jobs anew.

**Cause.** One slow route of a single sounding could put the blame on the leader's own segment.

**Fix.** A route must be slow in two of three soundings. See [poor segments](../poor-segments.md). The grid of 2,000 boxes was not run again.

**Test.** `crates/schedule/src/reach/routes.rs`: `it_takes_two_soundings_to_blame_a_segment_and_two_to_clear_it`.

**Cost.** A leader behind a lossy uplink may stay a second longer.
