# 130 cross joins of one row never ended

**Found by.** An independent tester (a model).

**How it showed.** 125 took 0.2 s. 130 had no answer in 45 s, while a thread spun.

**Cause.** Not proved. Each join was wrapped in DataFusion's `CooperativeExec`, and the edge lay near tokio's budget of 128 for one poll.

**Fix.** That wrapper went when [a query's memory was bounded](../query-memory.md). `crates/query/src/run/paced.rs` took its place.

**Test.** The tester's script holds at ab06273, in 0.4 s. The fix came with no test of its own.

**Cost.** None of its own.
