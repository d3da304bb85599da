# After a leader's short pause, a successor that froze kept the lead for five minutes

**Found by.** Reading the change that let a deposed leader report its recovery.

**Cause.** A leader noted that it lagged whenever it began to time its reach, as it always does at a close, and a sound timing did not clear that. After any change of leader it then told its successor that the lead had been its trouble.
That word excused every kind of trouble.

**Fix.** A timing that finds nothing clears the note, and a leader whose link has just stalled says nothing. The word now says whether it was slow or frozen, and only the latter excuses a successor that freezes.

**Test.** `a_leader_that_was_only_busy_does_not_excuse_its_successor` in `crates/catalog/tests/cluster/lead.rs`, and `only_a_predecessor_that_froze_...` in `crates/log/src/tenure.rs`. No test has the stalled link, since the simulated pause stops only frames.

**Cost.** Load that makes one leader slow and freezes the next moves the lead twice.

**Left.** Two faults of one kind within a minute, of which the first ends with its leader's term, look just like trouble that follows the lead. Only a further change could tell them apart, and that is what the rule is there to avoid.
