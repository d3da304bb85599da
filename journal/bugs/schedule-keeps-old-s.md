# After s was lowered, a schedule kept the old s and held up other jobs

**Found by.** An independent tester (a model).

**How it showed.** With s lowered from 2 to 1 and two of three boxes up, neither the schedule nor a job by hand gave a result.

**Cause.** A schedule stored the s of the day it was set. And a job kept its place in the queue while it waited for boxes.

**Fix.** A scheduled job takes no more than the leader's s. One that still has the old s is replaced if too few boxes are up for it. Any job gives up
its place in a pause of a second or more between two tries.

**Test.** `crates/node/tests/node/lowered_s.rs`.

**Cost.** Nothing measurable.
