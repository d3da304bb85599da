# A task's panic left the box looking well

**Found by.** Reading.

**How it showed.** It was not seen in a run. A panic would have ended the job loop, the schedules or the sweep, while the box kept the lead.

**Cause.** The runtime swallows a task's panic.

**Fix.** The box exits when a task that it needs panics, and is started again.

**Test.** `vital::tests::only_a_panic_is_a_death`.

**Cost.** Nothing measurable.
