# 130 cross joins of one row never ended

**Found by.** An independent tester (a model).

**How it showed.** 125 took 0.2 s. 130 had no answer in 45 s, while a thread spun.

**Cause.** Not proved. Each join was wrapped in DataFusion's `CooperativeExec`, and the edge lay near tokio's budget of 128 for one poll.

**Fix.** That wrapper went when [a query's memory was bounded](../query-memory.md). `crates/query/src/run/paced.rs` took its place.

**Test.** `many_cross_joins_of_one_row_end` in `crates/query/tests/query/long_sql.rs`, which was written after the fix. The tester's script holds at ab06273, in 0.4 s.

**Cost.** None of its own.
