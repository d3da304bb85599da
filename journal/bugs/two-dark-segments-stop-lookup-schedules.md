# Two dark segments stopped schedules that read a lookup table

**Found by.** An independent tester (a model).

**How it showed.** They had no result while the cut lasted, though every box had a copy of the table.

**Cause.** Only islands used those copies.

**Fix.** Any read falls back on its box's own copy, checked against the object's digest.

**Test.** Only the tester's script.

**Cost.** None.
