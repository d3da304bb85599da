# A box that was late for a file never heard it

**Found by.** The simulated main job with starved segments. Calm windows of 12 x 25 real boxes had shown the same wait.

**How it showed.** A delegate cut 1.5 s after its order, and then shuffled a layer that its neighbours all had. Boxes that lacked a file refused other segments' questions, and after eight refusals every owner of the asking crew pulled for itself.

**Cause.** An urgent put ends once the file is safe. It dropped its multicast then, which aborts the handler on each member that has not answered. So the boxes that were late lost the file.

**Fix.** The multicast goes on for up to 10 s, until the late members have answered. Voters are not waited for. A box that lacks a file sends the asker on, and gathers the rows once the file can no longer come.

**Test.** `crates/job/tests/waves/exchange.rs`: `a_delegate_that_a_put_has_done_without_still_overhears_the_file`, and `starved_segments_get_little_more_to_do_than_the_others` in `crates/sim/tests/main_job.rs`.

**Cost.** A late member stores a pack that the listing does not name, as one did whose answer came just too late. The origin holds the message for those seconds.

**Failed attempt.** To wait for voters too [slowed a busy leader](../late-segments.md#what-failed-and-wrong-guesses).

**Still open.** A delegate that has missed a file all the same, since it votes or has restarted, still waits 1.5 s and starts a wave.
