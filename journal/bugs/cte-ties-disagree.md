# Two uses of one CTE kept different rows of a tie

**Found by.** An independent tester (a model).

**How it showed.** A meter's share of the total came out as 4.5.

**Cause.** Ties go by the columns that are read, and each use had its own pruned.

**Fix.** Every use of a CTE that is used twice and breaks ties reads each of its columns that the rest of the query names (`sql/repeats.rs`).

**Test.** `tests/sql/subqueries.test`.

**Cost.** One use may read columns that only another needs.

**Tried.** Reading all its columns. One that no use needed could then fail the job.
