# A file that could never be stored jammed its spool

**Found by.** An independent tester (a model).

**How it showed.** A Parquet file with a cell of 20 MB was tried again and again, and the receipts behind it waited.

**Cause.** Only the parser's errors refused a file, and Parquet rows had no limit.

**Fix.** Any error that the same bytes would meet again refuses the file. A Parquet row has a limit.

**Test.** `crates/xorcast/tests/processes/spool/refusals.rs`: `a_file_that_can_never_be_stored_holds_up_no_later_window`.

**Cost.** None.
