# A slow disk seems to hang

**Found by** an independent tester (a model), within the hour of [the change that caused it](../waits-that-end.md).

**How it showed.** On sound disks of 2 MiB/s, a join that spills made the leader hand over in two runs of nine. The job took 201 to 228 s, in place of 140 to 180.

**Cause.** One look at a thread's state decided whether it was blocked. A thread that streams to a slow disk is blocked at almost any moment.

**Fix.** It counts as blocked only if the kernel's count of its running time has also stood still for 2 s.

**Test.** `work_moves_while_a_thread_computes_or_streams_and_not_while_it_is_blocked`.

**Cost.** The first look has nothing to compare with, so a thread that does hang is found after about 6 s, in place of 3.
