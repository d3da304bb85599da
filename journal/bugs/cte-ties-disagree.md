# Two uses of one CTE kept different rows of a tie

**Found by.** An independent tester (a model).

**How it showed.** A meter's share of the total came out as 4.5.

**Cause.** Ties go by the columns that are read, and each use had its own pruned.

**Fix.** Every use of a CTE that is used twice and breaks ties reads all its columns (`sql/repeats.rs`).

**Test.** `tests/sql/subqueries.test`.

**Cost.** Such a CTE with `SELECT *` reads the whole width of its table.
