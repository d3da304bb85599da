# The simulator judged a pin by a later state

**Found by.** The simulator.

**How it showed.** Service seed 1706988 said that a job was final though its table had no source.

**Cause.** The oracle was wrong. It can see several entries at once. The job was pinned at entry 131 while the operator was stopping all sources, and
was judged by the state at 132.

**Fix.** If the state before had a source and a stop follows the pin, the job may be final.

**Test.** With only this change the seed passes. The planted bug `service-sourceless-is-final` tests the check.

**Cost.** Nothing measurable.

**Second reading.** An independent tester and a second reader (both models) found the old check wrong, and its first mending not as strict. That also excused a job that
was pinned just after the stop, if the oracle saw both entries and a later one at once. The audit trail has the position of each stop, so the check now
asks that one follows the pin.
