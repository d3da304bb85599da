# A backlog had sound segments called poor

**Found by.** An independent tester (a model).

**How it showed.** After a storm, jobs were cancelled again and again, and windows missed their slots.

**Cause.** One sample that timed out made a segment poor, and the samples themselves filled the air.

**Fix.** Soundings are cheap, and a route must be slow in two of three. See [poor segments](../poor-segments.md).

**Test.** The soundings have since [gone](../cut-off.md). `crates/schedule/src/cutoff/poor/tests.rs`: `a_busy_segment_is_poor_only_at_the_cut_off_and_only_if_most_are_not`.

**Cost.** A lossy segment is found about a second later.
