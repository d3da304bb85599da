# One slow port held a job up

**Found by.** An independent tester (a model).

**How it showed.** With one box's port at 128 kbit/s, jobs of 0.2 s took most of a minute.

**Cause.** A cell's last box always prepared the stage, and had no stand-in while it answered roll calls.

**Fix.** A box that has been late is asked last. One that keeps straggling gets a stand-in, and the first answer counts.

**Test.** `crates/job/tests/waves/one_off.rs`: `a_delegate_that_is_up_but_slow_gets_a_stand_in`.

**Cost.** A delegate that takes over 200 ms is pinged.
