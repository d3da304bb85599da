# After trouble, the next close had no work ahead

**Found by.** A review (by a model) of the storm's logs on 2,000 boxes. Its four closes had 2, 582, 40 and 0 lines of work ahead.

**How it showed.** No segment cut, exchanged or reduced its last files before the pin, so all of that followed it. The answers were right.

**Cause.** A box overhears files only once it has the window's charter, and it must know when the close is. The count that draws the charter early was skipped in four ways:

- It had yielded to a job, and counted as done all the same.
- The leader had not led the window before.
- No round of the window before had finished, as in a storm or with one file for each window.
- It was the schedule's first window, though the table had earlier files.

And its orders did not say when the window closes. Only a round's did.

**Fix.** One rule: the first schedule's keys are dealt whenever the window before has files, until that is done or a round has done it. A new leader that has the charter does not count again.
The orders carry the time to the close. An island still needs rounds of its own in the window before, since its readers would wait for the count.

Two more causes lay in the boxes, and went with [the changes for starved segments](../starved-segments.md): one that had overheard nothing before the close gave up, and so did a crew that had no results yet.
A schedule's first window still has no work ahead if no box delivers before its close, since nothing can be counted.

**Test.** `crates/sim/tests/work_ahead.rs`. Before the fix no row was reduced ahead of the pin there.

**Cost.** One count of two files from each box, early in windows that had none. A window with one file from each box had that count after its close: in the simulator its job now takes 0.4 s for 0.8.
