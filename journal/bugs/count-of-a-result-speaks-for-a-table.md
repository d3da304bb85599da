# A count of results spoke for a table beside them

**Found by.** An independent tester (a model).

**How it showed.** A schedule added chargers from a table to counted results. Their collector died, and the warning was cleared.

**Cause.** A count was distrusted only beside a second table of readings, and results were not counted among those.

**Fix.** A count answers for a table only if the schedule reads nothing else with windows.

**Test.** `crates/warn/tests/clearing.rs`.

**Cost.** None.
