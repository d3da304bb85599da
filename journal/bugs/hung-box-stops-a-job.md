# One hung box stops a schedule

**Found by** an independent tester (a model), with a disk that hangs, and by a review of all waits.

**How it showed.** With the disk of one owner hung, no window had a result for five minutes. If that box was the relay of a lookup table, every job that joined it stayed in its map.

**Cause.** An owner was late only once three quarters of its crew had ended, which a crew of three never has. Delegates, importers, stand-ins and relays were left only for slow pings, and those were prompt.

**Fix.** [Every such wait is watched by the link](../waits-that-end.md), and gets a stand-in once it has not moved for 3 s. If a segment's only box hangs, the job reads its input from shards.
The same went into task reports, leases, fetches, trial reads, results as tables, queries by key and loads.

A second tester then hung a disk on every operation, which blocks the box's tasks too. Both stand-ins of that delegate lacked the charter, asked it, and kept the question for 33 s. A neighbour that stalls on it is now left at once.

**Tests.** `crates/job/tests/waves/hangs.rs` and `crates/sim/tests/hangs.rs` hang each pool and service in turn. Before the fix, the first failed for 11 pairs of box and part after rounds, and `relays_that_hang_are_replaced` never ended.

**Cost.** In the simulator, a job with a hung box takes up to 14 s longer than a calm one. Calm windows send the same frames as before.
