# A long chain of operators aborted box after box

**Found by.** An independent tester (a model).

**How it showed.** `SELECT 1 ILIKE 1 ILIKE 1 ...`, sent with a read token, overflowed the stack. The command line asked the next box, and 3 of 5 died.

**Cause.** The count of operators knew only seven keywords, and nothing else bounded the depth of the tree.

**Fix.** Every statement is first planned in a child process with limits: see [trials-of-sql.md](../trials-of-sql.md).

**Test.** `planning::sql_that_is_too_deep_too_large_or_too_slow_harms_no_box`.

**Cost.** A statement is planned once more, in the child.
