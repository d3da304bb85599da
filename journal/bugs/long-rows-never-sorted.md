# Long rows could not be sorted

**Found by.** An independent tester (a model).

**How it showed.** 1,000 lists of 9,000 values failed in the output's sort, and the job was tried until its deadline.

**Cause.** Batches were bounded in rows only. Lack of memory counted as a box's fault.

**Fix.** A batch over 4 MiB is cut after every operator. A run that lacks memory, and has seen long rows, is made again with batches of fewer rows.
Lack of memory that three tasks, or two boxes' maps, report fails the job at once.

**Test.** `crates/query/tests/query/large.rs`: `long_rows_are_sorted`.

**Cost.** Such a sort runs twice.
