# A box believed a first write that was mostly of wrong clocks

**Found by.** The simulator: five of 200 seeds of `--streams`, such as 2072. An independent tester (a model) found it with one meter's three phases.

**How it showed.** Just after a sender had changed boxes, a window was final before its last rows, or in spite of an outage.

**Cause.** The box took its quorum from the meters that it had heard itself. A batch's tail of three rows, two of them fast, was a quorum.

**Fix.** The log keeps the number of meters, and a new box [waits for enough of them](../stream-watermark.md#a-boxs-first-writes).

**Test.** `nor_do_wrong_clocks_that_are_the_first_to_come_after_a_failover` and the next in `crates/stream/src/front/tests.rs`, and the seeds in `crates/sim/tests/service.rs`.

**Cost.** One more read of the log before a box's first `ack=grid` write. After a failover, a final can come up to twice `silence_seconds` later.

**Later.** A restart on an island forgot that number, and any write of over a window ended the wait. Their tests are `a_box_that_restarts_on_an_island_does_not_take_a_few_meters_for_the_whole_source` and `nor_does_one_fast_meters_backlog`.
