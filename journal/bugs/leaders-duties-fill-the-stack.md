# A leader's duties filled the stack

**Found by.** `a_schedule_keeps_its_deadline_while_a_higher_one_waits_for_a_busy_box`, in an incremental build with 32 codegen units.

**How it showed.** The test's thread overflowed its 2 MB of stack. One frame had 1.5 MB.

**Cause.** `run_schedules` joined five futures into one of about 240 kB, and that build kept several copies of it in one frame.

**Fix.** Each is boxed. The frame has not been measured since.

**Test.** That one, in such a build.

**Cost.** Five allocations for each term as leader.
