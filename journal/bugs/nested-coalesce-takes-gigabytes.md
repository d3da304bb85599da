# Nested `coalesce` took gigabytes to plan

**Found by.** An independent tester (a model).

**How it showed.** 380 bytes of SQL took three boxes past 1,024 MiB.

**Cause.** Nothing bounded the planner's memory.

**Fix.** Every statement is first planned in a child process with limits: see [trials-of-sql.md](../trials-of-sql.md).

**Test.** `planning::sql_that_is_too_deep_too_large_or_too_slow_harms_no_box`.

**Cost.** A statement is planned once more, in the child.
