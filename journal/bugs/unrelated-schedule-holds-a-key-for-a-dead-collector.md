# Setting any schedule held a key for a dead collector

**Found by.** An independent tester (a model).

**How it showed.** A safe key with its usual dead meter stayed held while another segment's only collector was down.

**Cause.** The leader forgot that the key had fired without that segment.

**Fix.** That memory lies with the alert's newest finding, and outlasts changes of other schedules. A new leader still lacks it.

**Test.** None of the project's own.

**Cost.** None.
