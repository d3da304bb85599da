# Nested calls held the threads of every box

**Found by.** An independent tester (a model).

**How it showed.** `position(` nested 40 deep, in 400 bytes, left no box able to count ten rows.

**Cause.** The parser tries each level twice, on the threads that also serve ingest, and nothing could stop it.

**Fix.** Every statement is first planned in a child process with limits: see [trials-of-sql.md](../trials-of-sql.md). Planning in the box has threads
of its own.

**Test.** `planning::sql_that_is_too_deep_too_large_or_too_slow_harms_no_box`.

**Cost.** A statement is planned once more, in the child.
