# A backlog had sound segments called poor

**Found by.** An independent tester (a model).

**How it showed.** After a storm, jobs were cancelled again and again, and windows missed their slots.

**Cause.** One sample that timed out made a segment poor, and the samples themselves filled the air.

**Fix.** Soundings are cheap, and a route must be slow in two of three. See [poor segments](../poor-segments.md).

**Test.** `crates/schedule/src/reach/routes.rs`: `it_takes_two_soundings_to_blame_a_segment_and_two_to_clear_it`.

**Cost.** A lossy segment is found about a second later.
