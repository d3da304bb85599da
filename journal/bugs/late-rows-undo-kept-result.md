# Late rows made up for a file that was written off

**Found by.** An independent tester (a model).

**How it showed.** After a write-off of 30 rows, 40 late rows of another source replaced the whole result by one without the 30.

**Cause.** The result was kept only if the window had fewer rows than it had read.

**Fix.** It is also kept if a file that it read has been written off, and is still given up.

**Test.** `later_rows_do_not_make_up_for_a_file_that_was_written_off_but_that_file_does` in `crates/book/tests/state/troubles.rs`.

**Cost.** If the file returns but something else of that window stays given up, a backfill is needed. `doctor` says so.
