# A result of no rows was called void after a forced recovery

**Found by.** The naive model, with seed 92004933.

**How it showed.** A file was written off and its window ran again, with no rows. A recovery lost the write-off and took that job back. When the file was later read otherwise, the job was said to hold a withdrawn file.

**Cause.** By this log, the file counted at the job's pin.

**Fix.** From cluster version 4 on, a job that read no row of a table holds none of its withdrawn files. One that read other rows beside the lost write-off is still called void, as nothing shows which files it read.

**Test.** `a_result_of_no_rows_holds_no_withdrawn_file` in `crates/naive/tests/histories.rs`.

**Cost.** None.
