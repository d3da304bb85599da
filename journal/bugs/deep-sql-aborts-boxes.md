# Deep SQL aborted boxes

**Found by.** An independent tester (a model).

**How it showed.** A statement within the counted limits overflowed the stack of each box that planned it.

**Cause.** A stack overflow aborts the process, and cannot be caught.

**Fix.** Every statement is first planned in a child process with limits: see [trials-of-sql.md](../trials-of-sql.md).

**Test.** `planning::sql_that_is_too_deep_too_large_or_too_slow_harms_no_box`.

**Cost.** A statement is planned once more, in the child.
