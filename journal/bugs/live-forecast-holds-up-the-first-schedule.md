# A live forecast held up the first schedule

**Found by.** An independent tester (a model).

**How it showed.** A dashboard asked the leader, a box of one thread, for a chained live result. The first schedule's result came 26 s after the close.

**Cause.** That run took a thread of the first schedule's, for up to 30 s in one piece.

**Fix.** Chained live results run on a thread of their own. The background's threads would have held up the later schedules instead. And those of queries would have made a live warning wait behind every dashboard, as one chain runs at a time.

**Test.** `crates/model/src/cpu.rs`: `no_schedule_queues_behind_queries_or_chains`. It shows that the threads are apart, and not which work takes them.

**Cost.** One more thread on a box that makes such results. It shares the processor equally with a job's.
