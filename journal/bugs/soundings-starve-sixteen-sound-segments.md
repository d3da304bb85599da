# Soundings took the air of sixteen sound segments

**Found by.** An independent tester (a model).

**How it showed.** On 16 segments of 5 Mbit/s, no window became final.

**Cause.** A sample had at least 4 KiB, whatever the budget, and a slow one was sent to four more boxes. The samples then timed out behind each other.

**Fix.** A sample has no least size, and goes to two boxes at most. Three empty echoes beside it show loss. See [poor segments](../poor-segments.md).

**Test.** The soundings have since [gone](../cut-off.md). `crates/schedule/src/cutoff/poor/tests.rs`: `a_question_to_many_thin_segments_takes_little_air`.

**Cost.** None seen.
