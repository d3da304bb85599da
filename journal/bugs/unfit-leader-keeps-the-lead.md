# A leader whose own box failed at its work kept the lead

**Found by.** An independent tester (a model), in four ways: a disk that was full but for the log's reserve, reads that hung, three spare file descriptors, and a firewall between the leader and its own segment.

**How it showed.** No job committed, or the leader's neighbours could hand in no file, for as long as the fault lasted. The same fault on any other box cost seconds.

**Cause.** The lead moved only if the log failed. But the leader also coordinates, plans and gathers, and has no stand-in for that.

**Fix.** It examines itself, and hands over if it ails while most voters do not. See [the design](../moving-the-lead.md#a-leader-that-cannot-work). Reads now have a deadline as writes do, so `doctor` names such a disk too.

**Test.** In `crates/catalog/tests/cluster/lead.rs`: `a_leader_that_fails_at_its_work_...`, `a_leader_whose_threads_hang_...`, `a_leader_that_alone_cannot_reach_a_segment_goes`. In `crates/store/tests/contract.rs`: `a_read_that_hangs_...`.

**Cost.** Every 2 s the leader sends three echoes, and gives each of four pools an empty piece of work. Each read takes a lock twice.

**Left.** In `xorcast-sim main-job --segments 3 --boxes 8 --files 3 --patience 60 --hang brief`, the old leader stood 9 ms after its hand-over and won, so the result took 22 s. With the planning or scheduling threads hung it took 9.
That [was mended later](unfit-leader-wins-again.md).
