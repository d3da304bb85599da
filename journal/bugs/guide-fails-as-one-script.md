# A box that was cut off just after `schedule set` lacked the schedule

**Found by.** An independent tester (a model).

**How it showed.** The guide sometimes failed when it was run as one script.

**Cause.** The command returned before the boxes were briefed.

**Fix.** It waits for those in reach, for 5 s at most.

**Test.** `tests/streams/manual_check.py` no longer adds a wait of its own.

**Cost.** `schedule set` takes about a second.
